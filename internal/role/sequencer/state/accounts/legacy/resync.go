package legacy

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (m *Machine) Suspect(s *control.Suspicion) {
	h := m.hosts.ByID(s.Host)
	for _, did := range s.DIDs {
		if a := m.account(did); h != nil && a.Identity.Host == h.Name {
			m.moveHome(a, h)
			m.mark(a, s.Reason)
		}
	}
}

// Conclude returns 0 unless the same finding would release more parked commits, and else about how many bytes it has.
func (m *Machine) Conclude(f *Finding) (more int) {
	a, basis := m.account(f.Basis.DID), &f.Basis
	if !a.Identity.Exists() || a.Identity != basis.Identity || a.TakenDown || a.Held {
		return 0
	}
	sameMark, sameStatus := a.Mark != 0 && a.Mark == basis.Mark, a.StatusSeq == basis.StatusSeq
	if f.Kind != model.StatusDiffers && f.Kind != unannounced {
		m.hearHost(a)
	}
	m.payIdentity(a)
	unsigned := f.Kind == model.InStep && !a.HostStatus.Inactive || f.Kind == model.HostRewound
	switch {
	case unsigned && a.Parked > 0 && m.Reached(model.Version5): // a host's answer drops no commit that it has signed
	case f.Kind == model.Named:
		m.concludeNamed(a, f)
	case f.Kind == model.Resynced && a.Returned != 0 && a.Parked > 0: // they need the host's word first
	case f.Kind == model.Resynced && m.Reached(model.Version3):
		more = m.resync(a, f, sameMark)
	case f.Kind == model.InStep && sameMark && sameStatus:
		m.unmark(a)
		m.setRewound(a, false)
		a.Refused = a.Refused && !a.hasHead()
		// An inactive account's head cannot be compared, so that waits for its return.
		// One with no head may be inactive too, since that is not announced.
		a.Missed = a.HostStatus.Inactive || !a.hasHead() && m.Upgraded()
		if !a.HostStatus.Inactive {
			m.dropParked(a)
		}
	case f.Kind == model.StatusDiffers && sameStatus:
		if m.onlyListed(a) {
			m.change(a).Announced = a.Listed.Status
		}
		m.setHostStatus(a, f.Status)
		m.hearHost(a)
		m.announce(a)
	case f.Kind == model.HostRewound && sameMark && a.Head == basis.Head:
		m.unmark(a)
		m.dropParked(a)
		m.setRewound(a, true)
	case f.Kind == model.HostRewound && a.Head == basis.Head && m.Reached(model.Version5): // a check's own dial can bring a new mark each time
		m.setRewound(a, true)
	case f.Kind == model.Resynced && a.Head == basis.Head && f.Head.Rev > a.Head.Rev && !a.HostStatus.Inactive:
		m.storage.SequenceOwn(f.Frame)
		m.setHead(a, f.Head)
		more = m.releaseAfterResync(a, sameMark)
	case f.Kind == model.Resynced && m.Upgraded() && a.Head.Rev >= f.Head.Rev && a.Parked > 0 && !a.HostStatus.Inactive:
		more = m.releaseAfterResync(a, sameMark)
	}
	return more
}

// resync takes an account to a verified head. Each parked commit up to there goes out, as a #sync if it
// does not chain. It may stop short, so as not to hold up live events.
func (m *Machine) resync(a open, f *Finding, sameMark bool) (more int) {
	if a.HostStatus.Inactive {
		return 0
	}
	unconfirmed := false
	due := func(p *parkedCommit) bool {
		unconfirmed = m.storage.AwaitsStores() && m.storage.Row(p.At.Location.Extent).Unconfirmed()
		return !unconfirmed && (p.Claim.Head.Rev <= f.Head.Rev || p.place <= a.Head.Rev || m.chains(a, &p.Claim))
	}
	for range ReleaseStep {
		if m.readAgain(a) {
			return 0
		}
		// With nothing parked, a head that has moved shows that the stream may yet bring the rest.
		stuck := a.Head == f.Basis.Head || a.Parked > 0
		switch p := m.takeParked(a, due); {
		case unconfirmed:
			return 0
		case p != nil:
			if chains := m.chains(a, &p.Claim); m.releasable(a.Row, p) && (chains || p.Claim.Head.Rev <= f.Head.Rev) {
				a.OwesSync = a.OwesSync || !chains
				m.accept(a, &p.Claim, p.At)
				if size := int(p.At.Location.Length); size > largeBatch && m.Reached(model.Version4) {
					return size
				}
			}
		case stuck && f.Frame != nil && (f.Head.Rev > a.Head.Rev || a.OwesSync && f.Head == a.Head || f.Head.SignsAgain(a.Head) && m.Reached(model.Version5)):
			m.storage.SequenceOwn(f.Frame)
			m.setHead(a, f.Head)
			a.Unheard = 0
		default:
			reached := a.Head == f.Head || a.Head != f.Basis.Head && a.Head.Rev >= f.Head.Rev
			if reached && sameMark && a.ParkedRev == 0 && !a.OwesSync {
				m.unmark(a)
			}
			return 0
		}
	}
	return stepBytes
}

// releaseAfterResync serves the versions before Version3.
func (m *Machine) releaseAfterResync(a open, sameMark bool) (more int) {
	limit := model.MaxParked
	if m.Upgraded() {
		limit = ReleaseStep
	}
	more = m.releaseSome(a, limit)
	if sameMark && a.ParkedRev == 0 {
		m.unmark(a)
	}
	return more
}
