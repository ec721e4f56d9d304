package legacy

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// A host can write while its account is elsewhere, and be read only after the account's return. Such a stray commit
// verifies, and may chain. So each commit that is dated before a return is parked, until the host names a rev of
// the account's history: as the since of a later commit, in a #sync, or to a check. A slow clock costs only that wait.

// dated, in account.Returned, says that the directory has told the moment. Otherwise it is only when we heard of the return, which may be long after.
const dated = 1

// noteMove comes before the account's home changes. Nothing is kept before Version5.
func (m *Machine) noteMove(a open, to *hosts.Row) {
	if !m.Reached(model.Version5) || to == m.hosts.ByID(a.Home) {
		return
	}
	m.change(a).Returned = 0
	if to != nil && (to.ID == a.Former || to.ID == a.LastCommit.Host) {
		m.noteReturn(a)
	}
	if a.Home != 0 && !a.Held {
		a.Former = a.Home
	}
}

func (m *Machine) noteReturn(a open) { m.change(a).Returned = tid.TID(m.At.UnixMicro()) << 10 }

// dateReturn takes the Unix milliseconds from which the directory has named the account's host.
func (m *Machine) dateReturn(a open, millis int64) {
	if a.Returned == 0 || a.Returned&dated != 0 || millis <= 0 {
		return
	}
	if m.change(a).Returned = min(a.Returned, tid.TID(millis*1000)<<10) | dated; a.Head.Rev >= a.Returned {
		a.Returned = 0
	}
}

// mayBeStray reports a claim that must wait for the host's word. Any other is that word for those that wait.
func (m *Machine) mayBeStray(a open, c *model.Claim) bool {
	early := c.Head.Rev < a.Returned
	switch {
	case a.Returned == 0:
	case c.Kind == model.ClaimSync:
		m.bearOut(a, c.Head.Rev, early)
	case early && !m.parkingFull(a):
		return true
	case early || c.LacksSince():
		m.bearOut(a, a.ParkedRev, false)
	default:
		m.bearOut(a, c.Since, false)
	}
	return false
}

func (m *Machine) concludeNamed(a open, f *Finding) {
	switch named := f.Head.Rev; {
	case a.Returned == 0:
	case f.Basis.ParkedRev <= named && named <= a.ParkedRev: // the stream has come as far as the host's present head
		m.bearOut(a, a.ParkedRev, false)
	case a.ParkedRev == f.Basis.ParkedRev:
		// With no date, a rev beyond them all drops none. Any that do not chain are then behind a plain gap.
		m.bearOut(a, named, named < a.ParkedRev || a.Returned&dated != 0)
	}
}

// bearOut releases the parked commits up to a rev that the host has named, and drops the others.
// A rev beyond them all speaks for none, and so drops those that are known to be dated before the return.
func (m *Machine) bearOut(a open, named tid.TID, moreMayCome bool) {
	if named > a.ParkedRev && a.Returned&dated != 0 {
		named = 0
	}
	m.change(a).ParkedRev = 0
	for p := m.firstParked(a, a.ParkedFrom); p != nil; p = m.firstParked(a, p.place+1) {
		if p.Claim.Head.Rev > named {
			m.unpark(a, p)
		} else {
			a.ParkedRev = max(a.ParkedRev, p.Claim.Head.Rev)
		}
	}
	if a.Mislaid.Rev > named {
		a.Mislaid = mislaid{}
	}
	returned := a.Returned
	if a.Returned = 0; !a.status().Inactive {
		m.releaseParked(a)
	}
	if moreMayCome && a.Head.Rev < returned {
		a.Returned = returned
	}
}
