package legacy

import (
	"bytes"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Whenever consumers may lack something, the account owes them a #sync or an #identity.
// It pays with its next commit or, if none comes, at the end of its check or of a grace. Both date from Version3.

// oweSync says that consumers may have dropped what they had of the account.
func (m *Machine) oweSync(a open) {
	if a.hasHead() && m.Reached(model.Version3) || a.Listed.Rev != 0 && m.Reached(model.Version5) {
		m.change(a).OwesSync, a.Missed = true, true
	}
}

func (m *Machine) setAnnounced(a open, status model.Status) {
	if a.Announced.Gone() && !a.Paused && !status.Gone() {
		m.oweSync(a)
	}
	m.change(a).Announced, a.Paused = status, false
}

// passOn notes a host's own #account. The lexicon lets that leave out the reason, which then looks like model.Absent.
func (m *Machine) passOn(a open, status model.Status) {
	paused := status == model.Absent && (a.Paused || !a.Announced.Gone()) && m.Reached(model.Version5)
	m.setAnnounced(a, status)
	a.Paused = paused
}

// identityGrace is how long an account's host has to send the #identity for a change in the directory.
const identityGrace = 5 * time.Second

// paidPerTick keeps a directory's backlog from holding up live events.
const paidPerTick = 2048

func (m *Machine) oweIdentity(a open) {
	if !a.OwesIdentity && m.Reached(model.Version5) {
		m.Write.Visible.Set(m.owedKey(a, identityGrace), nil)
	}
	m.change(a).OwesIdentity = true
}

// owedKey has an empty value for an #identity.
func (m *Machine) owedKey(a open, grace time.Duration) []byte {
	return append(ledger.Owed.ByNumber(uint64(m.Totals.Now+grace)), a.did...)
}

// PayOwed sends the identities that no host has sent in time, and the statuses for which no host has answered.
// An account that is taken down or held pays once it is let through.
func (m *Machine) PayOwed() {
	if !m.Reached(model.Version5) {
		return
	}
	var due [][]byte
	var isStatus []bool
	now := ledger.Number(uint64(m.Totals.Now))
	m.Check(m.Write.Scan(ledger.Owed.Key(), nil, func(key, value []byte) (bool, error) {
		isDue := bytes.Compare(key[:len(now)], now) <= 0
		if isDue {
			due, isStatus = append(due, bytes.Clone(key)), append(isStatus, len(value) > 0)
		}
		return isDue && len(due) < paidPerTick, nil
	}))
	for i, key := range due {
		m.Write.Visible.Delete(append(ledger.Owed.Key(), key...))
		if a := m.account(string(key[len(now):])); isStatus[i] {
			m.giveUpOnHost(a)
		} else if !a.TakenDown && !a.Held {
			m.payIdentity(a)
		}
	}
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

// mayBeFormerHosts reports whether to believe the rev of a commit that was refused, unverified, from a host that the directory does not name.
// Once the chain has begun, that must be the very commit that it builds on, and the identity so new that a move may have come between them.
func (m *Machine) mayBeFormerHosts(a open, c *model.Claim) bool {
	return !a.hasHead() || !m.Reached(model.Version5) || c.Head.Rev == a.Unheard && m.At.Sub(time.Unix(a.Resolved, 0)) < time.Hour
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

func (m *Machine) recent(rev tid.TID) bool {
	return rev.Time().After(m.At.Add(-model.ReplayWindow)) || model.IsCounter(rev) && m.Reached(model.Version5)
}
