package accounts

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// ReleaseStep is the most parked commits of an account that a command releases, and it stops sooner at stepBytes.
// Live events would wait behind thousands, at the stores and on every consumer's link.
const ReleaseStep, stepBytes = 32, 32 * 5500

// releaseAll lets out all the parked commits that need no resync.
func (m *Machine) releaseAll(a open) {
	for a.Parked.Count > 0 && m.releaseOne(a, 0) != nil {
	}
}

// releaseOverGaps comes before an event after which the account's parked commits could not go out: an inactive status, or a new host or key.
// They were sent before it, so they wait no longer for a gap to close.
func (m *Machine) releaseOverGaps(a open) {
	m.judgeWithoutHead(a)
	if m.awaitsReading(a) {
		return
	}
	for p := m.nextParked(a); p != nil; p = m.nextParked(a) {
		if (!p.Fenced || a.abandoned(p)) && !a.outdated(p) || m.releaseOne(a, a.Parked.Rev) == nil {
			return
		}
	}
}

// abandoned reports a fork that the host's stream has left.
func (a *account) abandoned(p *parkedCommit) bool {
	return p.place() < a.Told.Head.Rev && a.Seen.LastCommit.follows(&p.Claim)
}

// releaseOne takes the first parked commit and returns it, unless it must wait. Up to a rev, a gap before it is no reason to.
func (m *Machine) releaseOne(a open, through tid.TID) *parkedCommit {
	if !a.flows() || a.hasStranded() {
		return nil
	}
	p := m.nextParked(a)
	if p == nil {
		return nil
	}
	if a.Parked.Mislaid.Rev <= a.Told.Head.Rev && !a.doubts(a.Parked.Sync) && !m.awaitsReading(a) {
		through = max(through, a.Parked.Sync)
	}
	c := &p.Claim
	follows := c.Kind == model.ClaimCommit && m.chains(a, c) && (a.hasHead() || !m.awaitsReading(a))
	switch {
	case a.outdated(p):
		m.take(a, p)
	case !follows && c.Head.Rev > through || !m.readable(p):
		return nil
	default:
		m.take(a, p)
		m.accept(a, c, p.At)
	}
	m.released.add(p)
	return p
}

// nextParked is the first parked commit that is not in doubt. Behind many that are, it waits until they have been judged.
func (m *Machine) nextParked(a open) (next *parkedCommit) {
	passed := 0
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		if !a.doubts(p.Claim.Head.Rev) || a.outdated(p) {
			next = p
		}
		passed++
		return next == nil && passed < ReleaseStep && !a.doubts(p.place()+1)
	})
	return next
}

func (a *account) outdated(p *parkedCommit) bool {
	return p.Claim.Head.Rev <= a.Told.Head.Rev || p.Claim.Key != a.Identity.Key
}

func (m *Machine) readable(p *parkedCommit) bool { return m.storage.Readable(p.At.Location.Extent) }

// lost reports a parked commit for which no store can still turn up.
func (m *Machine) lost(p *parkedCommit) bool {
	e := m.storage.Row(p.At.Location.Extent)
	if e.Unconfirmed() && m.Reached(model.Version8) { // after a restore it has no holders until they report
		return !m.storage.AwaitsStores()
	}
	return e == nil || len(e.Holders()) == 0 || e.Unconfirmed() && !m.storage.AwaitsStores()
}

// size is about how many bytes a parked commit has. One from before Version6 counts as its whole batch.
func (p *parkedCommit) size() int { return cmp.Or(int(p.At.KiB)<<10, int(p.At.Location.Length)) }
