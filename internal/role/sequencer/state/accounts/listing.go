package accounts

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// NoteListed takes the heads that a host lists for accounts that have none here. Consumers can have them from our listRepos.
func (m *Machine) NoteListed(listing *control.Listing) {
	h := m.hosts.ByID(listing.Host)
	for _, entry := range listing.Accounts {
		a := m.account(entry.DID)
		// A check goes by what consumers have been shown.
		if h != nil && entry.Listed.Rev == 0 && !a.listable() && m.Observer != nil && m.Reached(model.Version7) {
			m.Observer.Headless(a.did, h.ID, a.Identity.Host == h.Name && !entry.Listed.Status.Inactive && !a.status().Inactive)
		} else if h != nil && a.Identity.Host == h.Name && !a.hasHead() && (a.Told.Listed.Rev == 0 || !a.Place.Due) {
			m.list(a, h, entry.Listed)
		}
		m.settle(a)
	}
}

func (m *Machine) list(a open, h *hosts.Row, listed model.Listed) {
	if listed.Rev == 0 {
		listed = model.Listed{}
	}
	was := a.Told.Listed
	if listed.Commit == was.Commit && was.Rev != 0 && m.Reached(model.Version7) { // an import makes up a later rev for it
		listed.Rev = min(listed.Rev, was.Rev)
	}
	m.noteListedAhead(a, listed)
	switch m.change(a).Told.Listed = listed; {
	case a.Told.StatusSeq != 0:
	case listed.Rev == 0 && was.Rev != 0 && a.relayed() && m.Reached(model.Version7): // the feed has named it, so it cannot just be forgotten
		a.Seen.Status = model.Absent
	default:
		a.Seen.Status, a.Told.Status = listed.Status, listed.Status
	}
	if !a.known() && !a.Place.Due {
		h = nil
	}
	m.moveHome(a, h)
	if listed != was && listed.Rev != 0 && !a.status().Inactive && m.Observer != nil {
		m.Observer.Arrived(a.did, a.Place.Home, was.Rev != 0)
	}
}

// leaveList forgets a listed status for a commit from before the listing, since the stream that brings it will bring the statuses too.
func (m *Machine) leaveList(a open, c *model.Claim) {
	if listed := a.Told.Listed.Rev; a.onlyListed() && !a.Seen.StatusUnknown && (c.Head.Rev < listed || c.Head.Rev == listed && c.Kind == model.ClaimCommit) {
		if a.Told.Listed.Status.Inactive && m.Observer != nil {
			m.Observer.Arrived(a.did, a.Place.Home, true)
		}
		m.change(a).Seen.Status, a.Told.Status = model.Status{}, model.Status{}
		a.Told.Listed.Status = model.Status{}
	}
}

// Suspect has accounts checked, and takes what their host's list shows of them.
func (m *Machine) Suspect(s *control.Suspicion) {
	h := m.hosts.ByID(s.Host)
	for i, did := range s.DIDs {
		a := m.account(did)
		if h == nil {
			continue
		}
		if a.Identity.Host != h.Name {
			if i < len(s.Listed) && s.Listed[i].Rev != 0 && a.Earlier.Has(h.Name) {
				m.seekFirstCommit(a)
				m.settle(a)
			}
			continue
		}
		m.moveHome(a, h)
		m.ask(a, s.Reason)
		m.noteAhead(a, s.Named)
		if i < len(s.Listed) {
			listed := &s.Listed[i]
			m.hint(a, listed.Status)
			m.noteListedAhead(a, *listed)
			if a.hasHead() && listed.Rev > a.Told.Head.Rev && listed.Commit != a.Told.Head.Commit && listed.Rev != a.Seen.Rev {
				a.Seen.Rev, a.Seen.ListedAt = listed.Rev, m.At.Add(-s.Age).Unix()+1
			}
		}
		m.settle(a)
	}
}
