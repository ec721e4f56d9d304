package debts

import (
	"bytes"
	"cmp"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file holds each new head against that of the records which consumers have. All of it begins with Version7.

func (m *Machine) loadCopied() error {
	m.copiedKeys = map[uint32]int32{}
	return m.DB.Scan(ledger.Copied.Key(), nil, func(did, _ []byte) (bool, error) {
		m.copiedKeys[model.ShardKey(string(did))]++
		return true, nil
	})
}

// copied is zero unless the records are of another head than the account's.
func (m *Machine) copied(did string) (head model.Head) {
	if len(m.copiedKeys) > 0 && m.copiedKeys[model.ShardKey(did)] > 0 {
		m.Check(m.Write.Get(ledger.Copied.ByName(did), ledger.Into(&head)))
	}
	return head
}

func (m *Machine) setCopied(did string, head model.Head) {
	old := m.copied(did)
	if old == head {
		return
	}
	key := model.ShardKey(did)
	if old.Rev == 0 {
		m.copiedKeys[key]++
	}
	if head.Rev != 0 {
		m.Write.Visible.Set(ledger.Copied.ByName(did), codec.Marshal(&head))
		return
	}
	m.Write.Visible.Delete(ledger.Copied.ByName(did))
	if m.copiedKeys[key]--; m.copiedKeys[key] == 0 {
		delete(m.copiedKeys, key)
	}
}

func listedHead(l model.Listed) model.Head { return model.Head{Rev: l.Rev, Commit: l.Commit} }

func (m *Machine) keepsRecords() bool { return len(m.storage.Keeping().Scopes) > 0 }

// followCommit costs no read for one that chains from the head that consumers have.
func (m *Machine) followCommit(t *accounts.Telling) {
	copied, first := m.copied(t.DID), t.Was.Rev == 0
	if !first && copied.Rev == 0 {
		return
	}
	m.gainHead(t.DID, t.Home)
	if first && m.keepsRecords() {
		copied = cmp.Or(copied, m.leaveList(t))
	}
	if copied.Rev != 0 {
		fit := entry.Compare(copied, t.Head, t.Claim)
		if fit == entry.Misses {
			m.noteOutdated(t.DID, copied)
		}
		m.hold(t.DID, t.Home, copied, fit)
	} else if t.Listed.Rev == 0 && m.hidesRecords(t.Claim, t.Home) {
		m.BeganLate(t.DID, t.Home)
	}
}

// hidesRecords reports whether the first commit of an account that was not listed builds on records that consumers must be given.
// Only those from before the relay read its host are left to an import, or to the consumers themselves. A sweep would have listed such an account.
func (m *Machine) hidesRecords(c *model.Claim, home model.HostID) bool {
	if c.PrevData.IsZero() || c.PrevData == mst.EmptyRoot {
		return false
	}
	h := m.hosts.ByID(home)
	return m.storage.Keeping().Owing || h.Swept && (!h.Partial || c.Since == 0 || model.IsCounter(c.Since))
}

func (m *Machine) hold(did string, home model.HostID, copied model.Head, fit entry.Fit) {
	if fit != entry.Leads {
		copied = model.Head{}
	}
	m.setCopied(did, copied)
	if fit == entry.Misses {
		m.owe(did, home, true)
	}
}

// leaveList gives the head that an account had before its first in the feed. Only an export has shown its root.
func (m *Machine) leaveList(t *accounts.Telling) (head model.Head) {
	key := ledger.ListedCopies.ByName(t.DID)
	if t.Was.Rev == 0 && m.keepsRecords() {
		m.Check(m.Write.Get(key, ledger.Into(&head)))
	}
	if head.Rev != 0 {
		m.Write.Visible.Delete(key)
	}
	return cmp.Or(head, listedHead(t.Listed))
}

func (m *Machine) holdImported(step *control.Imported) {
	for _, imported := range step.Listed {
		m.Write.Visible.Set(ledger.ListedCopies.ByName(imported.DID), codec.Marshal(&imported.Head))
	}
	for _, imported := range step.Ahead {
		if s := m.told(imported.DID); s.Active {
			m.hold(imported.DID, s.Home, imported.Head, entry.Compare(imported.Head, cmp.Or(s.Head, listedHead(s.Listed)), nil))
		}
	}
}

// followOther amends what an event that is no commit means for the account's debt.
func (m *Machine) followOther(t *accounts.Telling, told *entry.Told) {
	copied := m.copied(t.DID)
	switch {
	case t.Kind == event.Sync:
		m.gainHead(t.DID, t.Home)
		m.setCopied(t.DID, model.Head{})
		if had := cmp.Or(copied, t.Was, m.leaveList(t)); had.Rev != 0 && entry.Compare(had, t.Head, nil) != entry.Meets {
			told.Lacking, told.Missed = true, true
			m.noteOutdated(t.DID, had)
		}
	case copied.Rev != 0 && copied.Rev <= t.Head.Rev && t.WasStatus == model.Desynchronized && t.Status.Plain() == model.Status{}:
		told.Sync, told.Lacking, told.Missed = true, true, true // its host has come back to the feed's head
	}
	told.Intact = t.WasStatus != model.Deleted && m.intact(t.DID)
}

// These are rows of ledger.Outdated. That of a changed tree is empty.
var onlyUnproved, deleted = []byte{1}, []byte{2}

// noteOutdated has the rows made spare. Unless the tree is known to have changed, they may yet prove to be its records.
func (m *Machine) noteOutdated(did string, copied model.Head) {
	if m.keepsRecords() && !copied.Root.IsZero() {
		m.Write.Visible.Set(ledger.Outdated.ByName(did), nil)
	} else if m.keepsRecords() {
		m.Write.Visible.Set(ledger.Unproved.ByName(did), nil)
		if !m.has(ledger.Outdated, did) {
			m.Write.Visible.Set(ledger.Outdated.ByName(did), onlyUnproved)
		}
	}
}

// DeletedUntold implements accounts.Observer.
func (m *Machine) DeletedUntold(did string) {
	if m.keepsRecords() {
		m.Write.Visible.Set(ledger.Outdated.ByName(did), deleted)
	}
}

// intact reports whether the log has withdrawn every kept record that the account may no longer have.
func (m *Machine) intact(did string) bool {
	return m.Reached(model.Version7) && m.keepsRecords() && !m.has(ledger.Outdated, did) && !m.has(ledger.Unproved, did)
}

func (m *Machine) has(table ledger.Table, did string) (found bool) {
	m.Check(m.Write.Get(table.ByName(did), func([]byte) error { found = true; return nil }))
	return found
}

// outdate has the kept records withheld of the accounts whose entries have not opened since their trees changed.
func (m *Machine) outdate() {
	var pieces []*event.Piece
	m.Check(m.Write.Scan(ledger.Outdated.Key(), nil, func(did, row []byte) (bool, error) {
		unproved := bytes.Equal(row, onlyUnproved)
		pieces = append(pieces, &event.Piece{Part: event.Rows, DID: string(did), Outdates: !unproved, Unproved: unproved, Spares: len(row) == 0})
		return len(pieces) < reviewsPerTick, nil
	}))
	for _, p := range pieces {
		m.Write.Visible.Delete(ledger.Outdated.ByName(p.DID))
		m.sequence(p)
	}
}

// took follows a piece that has got its seq.
func (m *Machine) took(p *model.Piece, s model.Told) {
	if p.Index == 0 && !p.Patch.OnlyAdds() {
		if s.Head.Rev == 0 && m.keepsRecords() {
			m.Write.Visible.Set(ledger.ListedCopies.ByName(p.DID), codec.Marshal(cmp.Or(p.Of, &p.Basis)))
		}
		m.Write.Visible.Delete(ledger.Outdated.ByName(p.DID))
		m.Write.Visible.Delete(ledger.Unproved.ByName(p.DID))
		if m.has(ledger.Spared, p.DID) {
			m.Write.Visible.Delete(ledger.Spared.ByName(p.DID))
		}
		m.setCopied(p.DID, *cmp.Or(p.Of, new(model.Head)))
	}
}

// NoteIncomplete comes before a batch is judged. A commit that lacks a record may be parked, so its debt begins here.
func (m *Machine) NoteIncomplete(b *model.Batch) {
	for _, i := range b.Incomplete {
		if c, s := &b.Claims[i], m.told(b.Claims[i].DID); s.Active && cmp.Or(s.Home, c.Host) == c.Host && c.Head.Rev > s.Head.Rev {
			m.BeganLate(c.DID, c.Host)
		}
	}
}
