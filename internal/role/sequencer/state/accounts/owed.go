package accounts

import (
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Whenever consumers may lack something, the account owes them a #sync or an #identity.
// It pays with its next commit or, if none comes, at the end of its check. Both date from Version3.

// oweSync says that consumers may have dropped what they had of the account.
func (m *Machine) oweSync(a open) {
	if a.hasHead() && m.Reached(model.Version3) {
		m.change(a).OwesSync, a.Missed = true, true
	}
}

func (m *Machine) setAnnounced(a open, status model.Status) {
	if a.Announced.Gone() && !status.Gone() {
		m.oweSync(a)
	}
	m.change(a).Announced = status
}

func (m *Machine) payIdentity(a open) {
	if a.OwesIdentity {
		m.change(a).OwesIdentity = false
		m.storage.SequenceOwn(model.Payload(nil).Append(&event.Event{Kind: event.Identity, DID: a.did}, m.At))
	}
}

// noteUnheard takes a commit that was refused or parked. If the account's chain begins behind it, there is no break to
// show that. The refusal and the first commit can come in either order, since they may be from two hosts.
// Any host can send such a commit, so it only counts where the first commit's own since bears it out.
func (m *Machine) noteUnheard(a open, c *model.Claim) {
	switch rev := c.Head.Rev; {
	case !m.Reached(model.Version3) || a.Resolved == 0 || !m.recent(rev):
	case !a.hasHead() && (a.Unheard == 0 || rev < a.Unheard):
		m.change(a).Unheard = rev
	case a.hasHead() && rev <= a.Unheard:
		m.change(a).OwesSync = true
		m.mark(a, "a commit from before its first was refused")
	}
}

// followsUnheard reports whether a claim is the account's first, and builds on a commit that was refused.
func (m *Machine) followsUnheard(a open, c *model.Claim) (follows bool) {
	if !a.hasHead() && m.Reached(model.Version3) {
		follows = a.Unheard != 0 && a.Unheard <= c.Since
		m.change(a).Unheard = 0
		if m.recent(c.Since) {
			a.Unheard = c.Since
		}
	}
	return follows
}

func (m *Machine) recent(rev tid.TID) bool { return rev.Time().After(m.At.Add(-model.ReplayWindow)) }
