package accounts

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// IsTakenDown reports whether an account is, and with which hosts.
func (m *Machine) IsTakenDown(did string) (down bool, hosts []string) {
	exported := m.account(did).export(did)
	return exported.TakenDown, exported.TakenDownWith()
}

// Noticed is zero for an account that has had no notice.
func (m *Machine) Noticed(did string) model.Noticed {
	a := m.account(did)
	last := a.Seen.LastNotice
	h := m.hosts.ByID(last.Host)
	if h == nil {
		return model.Noticed{}
	}
	return model.Noticed{Host: h.Name, Epoch: last.Epoch, Seq: last.Seq, Status: a.Seen.Status, Times: append(m.earlierNotices(a), last.Time)}
}

// NoticeAgain makes replays of the notices that a lost history has redacted. The relay's own #account and #identity, which has no handle, stand in for them.
func (m *Machine) NoticeAgain(did string, n model.Noticed) {
	a, h := m.account(did), m.hosts.Named(n.Host)
	if h == nil || len(n.Times) == 0 {
		return
	}
	own, earlier := a.Seen.LastNotice, n.Times[:len(n.Times)-1]
	redacted := sighting{Host: h.ID, Epoch: n.Epoch, Seq: n.Seq, Time: n.Times[len(earlier)]}
	if own.Host == h.ID && own.Epoch == n.Epoch && own.Seq >= n.Seq || own.Time > redacted.Time {
		return
	}
	m.change(a).Seen.LastNotice = redacted
	m.Write.Visible.Set(ledger.Notices.ByName(did), codec.Marshal(earlier))
	m.oweIdentity(a)
	m.setStatus(a, n.Status, redacted.Time)
	m.tell(a)
	m.settle(a)
}

// IsUnresolved reports whether an account has never been looked up.
func (m *Machine) IsUnresolved(did string) bool { return m.account(did).Resolved == 0 }

// AnnounceAgain tells the takedown of an account that only a lost history has looked up. Consumers know it, and must hear of its return too.
func (m *Machine) AnnounceAgain(did string) {
	if a := m.account(did); a.Ban.TakenDown && a.status() != a.Told.Status {
		m.announce(a, a.status())
		m.settle(a)
	}
}

// AnnounceReversal is for a takedown that a lost history has made and reversed.
// A consumer may have heard only of the takedown, or also of a later deletion.
// So the account counts as out of step, and whatever its host then answers is told.
// Its records are owed as at any return, since the lost history's backfills left out the old ones.
func (m *Machine) AnnounceReversal(did string) {
	if a := m.account(did); !a.status().Inactive && a.status() == a.Told.Status {
		m.change(a).Told.Status, a.Seen.StatusUnknown = model.Desynchronized, true
		m.ask(a, "its takedown was reversed")
		if a.listable() && m.Observer != nil && m.Reached(model.Version8) {
			m.Observer.BeganLate(did, a.Place.Home)
		}
		m.settle(a)
	}
}

// RestoreAgain reverses a takedown as a lost history did. The last known status may be long out of date, so none is told until the host answers.
func (m *Machine) RestoreAgain(did string) {
	if a := m.account(did); a.Ban.TakenDown {
		m.change(a).Seen.StatusUnknown, a.Ban.WithHost = a.Told.Status.Inactive, false
		m.setBan(a, ban{})
	}
}

// withholds reports a new rev that a lost history has redacted.
func (t *told) withholds(rev tid.TID) bool {
	return t.Redacted != 0 && rev <= t.Redacted || t.spans(rev)
}

// forgetWithheld follows a new head, below which every rev is a replay anyway.
func (t *told) forgetWithheld() {
	if t.Redacted <= t.Head.Rev {
		t.Redacted = 0
	}
	t.forgetSpans()
}
