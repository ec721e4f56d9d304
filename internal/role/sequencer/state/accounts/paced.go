package accounts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// From Version9 on, a command lets out a step of an account's parked commits, and a few steps in all. An account with more
// is listed, and the leader lets out the rest as the load window allows.
//
// Nothing may overtake those, so whatever is not simply the next of them calls finishRelease first. That costs time and no commit.

// Logs are replayed by stepsPerCommand, so it must not change.
const stepsPerCommand = 8

// released counts parked commits that have been taken.
type released struct{ commits, bytes int }

func (r *released) add(p *parkedCommit) { r.commits, r.bytes = r.commits+1, r.bytes+p.size() }

func (r *released) fills(steps int) bool {
	return r.commits >= steps*ReleaseStep || r.bytes >= steps*stepBytes
}

// StepBytes is about how many bytes a step releases of so many commits.
func StepBytes(parked uint32) int { return int(min(parked, ReleaseStep)) * (stepBytes / ReleaseStep) }

// TakeReleased follows each command, and returns about how many bytes of parked commits that has let out.
func (m *Machine) TakeReleased() (bytes int) {
	bytes, m.released = m.released.bytes, released{}
	return bytes
}

// release begins to let out the parked commits that need no resync.
func (m *Machine) release(a open) {
	if !m.Reached(model.Version9) {
		m.releaseAll(a)
		return
	}
	var step released
	for a.Parked.Count > 0 && a.flows() {
		if step.fills(1) || m.released.fills(stepsPerCommand) {
			m.setReleasing(a, true)
			return
		}
		p := m.releaseOne(a, 0)
		if p == nil {
			break
		}
		step.add(p)
	}
	m.setReleasing(a, false)
}

// finishRelease lets out at once what only the pace has held back.
func (m *Machine) finishRelease(a open) {
	if m.isReleasing(a) {
		m.setReleasing(a, false)
		m.releaseAll(a)
	}
}

// finishReleaseBefore is for a new commit that would not simply wait behind the others: a fork, or one that no lookup has confirmed.
func (m *Machine) finishReleaseBefore(a open, c *model.Claim, disputed bool) {
	if m.isReleasing(a) && c.Head.Rev > a.Told.Head.Rev && (disputed || placeOf(c) < a.Parked.Rev && !m.isParked(a, c)) {
		m.finishRelease(a)
	}
}

func (m *Machine) isReleasing(a open) (listed bool) {
	if m.Totals.Releasing > 0 {
		m.Check(m.Write.Get(ledger.Releasing.ByName(a.did), func([]byte) error { listed = true; return nil }))
	}
	return listed
}

func (m *Machine) setReleasing(a open, releasing bool) {
	switch {
	case releasing == m.isReleasing(a):
	case releasing:
		m.Write.Visible.Set(ledger.Releasing.ByName(a.did), []byte{1})
		m.Totals.Releasing++
	default:
		m.Write.Visible.Delete(ledger.Releasing.ByName(a.did))
		m.Totals.Releasing--
	}
}

// ReleaseMore gives the listed accounts a step each, in turn, for as long as the command has room.
func (m *Machine) ReleaseMore() {
	var dids []string
	for _, after := range []string{m.Totals.ReleasedLast, ""} {
		m.Check(m.Write.Scan(ledger.Releasing.Key(), justAfter(after), func(did, _ []byte) (bool, error) {
			dids = append(dids, string(did))
			return len(dids) < stepsPerCommand*ReleaseStep, nil
		}))
		if len(dids) > 0 {
			break
		}
	}
	for _, did := range dids {
		if m.released.fills(stepsPerCommand) {
			return
		}
		a := m.account(did)
		m.release(a)
		m.settle(a)
		m.Totals.ReleasedLast = did
	}
}
