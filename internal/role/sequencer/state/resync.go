package state

import "driftwood.example/driftwood/internal/cluster/model"

// resync takes an account to a verified head. Each parked commit up to there goes out, as a #sync if it
// does not chain. It reports whether it has stopped short, so as not to hold up live events.
func (m *Machine) resync(a open, f *model.Finding, sameMark bool) (more bool) {
	if a.HostStatus.Inactive {
		return false
	}
	unconfirmed := false
	due := func(p *parkedCommit) bool {
		unconfirmed = m.awaitsStores() && m.extents[p.At.Location.Extent].unconfirmed()
		return !unconfirmed && (p.Claim.Head.Rev <= f.Head.Rev || p.place <= a.Head.Rev || m.chains(a, &p.Claim))
	}
	for range ReleaseStep {
		// With nothing parked, a head that has moved shows that the stream may yet bring the rest.
		stuck := a.Head == f.Basis.Head || a.Parked > 0
		switch p := m.takeParked(a, due); {
		case unconfirmed:
			return false
		case p != nil:
			if chains := m.chains(a, &p.Claim); m.releasable(a.account, p) && (chains || p.Claim.Head.Rev <= f.Head.Rev) {
				a.OwesSync = a.OwesSync || !chains
				m.accept(a, &p.Claim, p.At)
			}
		case stuck && f.Frame != nil && (f.Head.Rev > a.Head.Rev || a.OwesSync && f.Head == a.Head):
			m.sequenceOwn(f.Frame)
			m.setHead(a, f.Head)
			a.Unheard = 0
		default:
			reached := a.Head == f.Head || a.Head != f.Basis.Head && a.Head.Rev >= f.Head.Rev
			if reached && sameMark && a.ParkedRev == 0 && !a.OwesSync {
				m.unmark(a)
			}
			return false
		}
	}
	return true
}

// releaseAfterResync serves the versions before Version3.
func (m *Machine) releaseAfterResync(a open, sameMark bool) (more bool) {
	limit := model.MaxParked
	if m.upgraded() {
		limit = ReleaseStep
	}
	more = m.releaseSome(a, limit)
	if sameMark && a.ParkedRev == 0 {
		m.unmark(a)
	}
	return more
}
