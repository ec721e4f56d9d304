// Package debts is the part of the sequencer's state that knows whose records consumers are owed, and
// gives seqs to the pieces that pay them. It only observes what consumers are told. Its rules are in package entry.
package debts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	// reviewsPerTick keeps the return of a large host's accounts from holding up live events.
	reviewsPerTick = 1024
	// An entry is long from about its first megabyte, and under way until it has stood still for so long.
	longPieces, longPause = 16, time.Minute
)

// Machine holds the debts. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	hosts   *hosts.Machine
	storage *storage.Machine
	told    func(did string) model.Told
	counts  map[model.HostID]int
	// longMoved is when an indebted host last had a piece of a long entry. It is not stored, so it must decide nothing in the state.
	longMoved map[model.HostID]time.Duration
	// copiedKeys counts the rows of ledger.Copied by shard key, which spares other accounts' commits a read.
	copiedKeys map[uint32]int32
	// deferred counts the rows of ledger.Headless.
	deferred int
}

// row is a debt, and its places in the two indexes.
type row struct {
	entry.Debt
	Home   model.HostID
	Review time.Duration
}

// New returns a machine that is to be loaded.
func New(l *ledger.Ledger, h *hosts.Machine, s *storage.Machine, told func(did string) model.Told) (*Machine, Queries) {
	m := &Machine{Ledger: l, hosts: h, storage: s, told: told}
	return m, Queries{m}
}

// Load counts each host's debts.
func (m *Machine) Load() error {
	m.counts, m.longMoved = map[model.HostID]int{}, map[model.HostID]time.Duration{}
	if err := errors.Join(m.loadCopied(), m.loadDeferred()); err != nil {
		return err
	}
	return m.DB.Scan(ledger.Debtors.Key(), nil, func(key, _ []byte) (bool, error) {
		host, _ := ledger.CutHost(key)
		m.counts[host]++
		return true, nil
	})
}

// Told implements accounts.Observer.
func (m *Machine) Told(t *accounts.Telling) {
	follows := m.Reached(model.Version7)
	if t.Kind == event.Commit {
		if follows {
			m.followCommit(t)
		}
		return
	}
	told := entry.Told{Seq: t.Seq, Sync: t.Kind == event.Sync, Lacking: t.Broken, Was: t.Was, Head: t.Head, WasActive: !t.WasStatus.Inactive, Active: !t.Status.Inactive}
	if follows {
		m.followOther(t, &told)
	}
	m.change(t.DID, t.Home, func(r *row) { r.Hear(told, m.Totals.Now) })
	if follows && told.Active && t.Head.Rev == 0 && t.Listed.Rev == 0 {
		m.lackHead(t.DID, t.Home)
	}
}

// BeganLate implements accounts.Observer. The whole feed shows that gap by the commit's since, which the records feed lacks.
func (m *Machine) BeganLate(did string, home model.HostID) { m.owe(did, home, false) }

func (m *Machine) owe(did string, home model.HostID, missed bool) {
	told := entry.Told{Seq: max(m.Totals.Head, 1), Sync: true, Lacking: true, WasActive: true, Active: true, Intact: m.intact(did), Missed: missed}
	m.change(did, home, func(r *row) { r.Hear(told, m.Totals.Now) })
}

// Arrived implements accounts.Observer. Kept records come from their import or from the log, so an account that the import will not meet owes them.
// So does one that its host's whole list did not have before, whatever its rev says of its age.
func (m *Machine) Arrived(did string, home model.HostID, again bool) {
	isNew := false
	if h := m.hosts.ByID(home); m.Reached(model.Version7) {
		m.gainHead(did, home)
		isNew = !again && h != nil && h.Swept && !h.Partial
	}
	if k := m.storage.Keeping(); isNew || k.Owing || again && len(k.Scopes) > 0 {
		m.BeganLate(did, home)
	}
}

// FollowKept takes a change that has been applied. It may name accounts whose kept records are missing, wrong or ahead.
func (m *Machine) FollowKept(c *control.KeptChange) {
	if c.Imported != nil {
		m.holdImported(c.Imported)
	}
	for _, did := range c.Spared {
		m.Write.Visible.Set(ledger.Spared.ByName(did), nil)
	}
	for _, did := range c.Returned {
		m.change(did, m.told(did).Home, func(r *row) { r.Returned = r.Owed() && m.intact(did) })
	}
	for _, did := range c.Owed {
		if told := m.told(did); told.Active {
			m.oweToKept(did, told.Home, c.Imported != nil && !m.storage.WasUnkept(did))
		}
	}
}

// oweToKept begins a debt for the sake of the kept files, and notes whether it has no other cause.
func (m *Machine) oweToKept(did string, home model.HostID, onlyToImport bool) {
	if !m.Reached(model.Version8) {
		m.BeganLate(did, home)
		return
	}
	earlier := m.change(did, home, func(*row) {})
	m.BeganLate(did, home)
	delivered := (!earlier.Owed() || earlier.Delivered) && m.intact(did) && m.copied(did).Rev == 0
	var failed uint64
	if onlyToImport && m.Reached(model.Version9) && m.intact(did) && (!earlier.Owed() || earlier.Import != 0) {
		newest := slices.MaxFunc(m.storage.Keeping().Scopes, func(a, b model.Scope) int { return cmp.Compare(a.Epoch, b.Epoch) })
		failed = cmp.Or(earlier.Import, newest.Epoch)
	}
	m.change(did, home, func(r *row) { r.Delivered, r.Import = delivered, failed })
}

// Judge gives a seq to a batch's piece, if it is due. A repeated batch only asks how the account stands.
func (m *Machine) Judge(b *model.Batch, repeated bool) *model.Debtor {
	told := m.told(b.Piece.DID)
	debt := m.change(b.Piece.DID, told.Home, func(r *row) {
		if !repeated && r.Take(&b.Piece, told.Basis(), m.Totals.Now) {
			m.storage.Sequence(storage.Spot{Location: b.Location, Width: max(b.Piece.Rows, 1)})
			m.storage.Unshown()
			if m.Reached(model.Version7) {
				m.took(&b.Piece, told)
			}
			if r.Next > longPieces {
				m.longMoved[told.Home] = m.Totals.Now
			}
		}
	})
	return &model.Debtor{Debt: debt, Head: told.Basis()}
}

// Review tells consumers of the debts that stand still.
func (m *Machine) Review() {
	m.outdate()
	m.oweDeferred()
	if len(m.counts) == 0 {
		return
	}
	var due []string
	now := ledger.Number(uint64(m.Totals.Now))
	m.Check(m.Write.Scan(ledger.DebtReviews.Key(), nil, func(key, _ []byte) (bool, error) {
		isDue := bytes.Compare(key[:len(now)], now) <= 0
		if isDue {
			due = append(due, string(key[len(now):]))
		}
		return isDue && len(due) < reviewsPerTick, nil
	}))
	for _, did := range due {
		m.change(did, m.told(did).Home, func(r *row) {
			if r.Headless && !m.keepsRecords() {
				m.deferHeadless(did, r.Home)
				r.Debt = entry.Debt{}
			} else if r.Debt.Review(m.Totals.Now) {
				m.sequence(&event.Piece{Part: event.Owing, DID: did})
			}
			r.Review = r.NextReview(m.Totals.Now)
		})
	}
}

func (m *Machine) sequence(own *event.Piece) {
	m.storage.SequenceOwn(model.Payload(nil).AppendPiece(own))
	m.storage.Unshown()
}

// change applies a rule to an account's debt, and files that under the account's present home.
func (m *Machine) change(did string, home model.HostID, rule func(*row)) model.Debt {
	var old row
	m.Check(m.Write.Get(ledger.Debts.ByName(did), ledger.Into(&old)))
	r := old
	switch rule(&r); {
	case !r.Owed():
		r = row{}
	case !old.Owed() || old.Noticed && !r.Noticed:
		r.Home, r.Review = home, r.NextReview(m.Totals.Now)
	case home != 0 || !r.Headless: // an account that is only on a list has no home yet
		r.Home = home
	}
	if r != old {
		m.store(did, &old, &r)
	}
	return r.Debt.Debt
}

func (m *Machine) store(did string, old, r *row) {
	refiled := old.Owed() != r.Owed() || old.Home != r.Home || old.Review != r.Review
	if old.Owed() && refiled {
		m.Write.Visible.Delete(ledger.Debtors.ByHost(old.Home, did))
		m.Write.Visible.Delete(reviewKey(old.Review, did))
		if m.counts[old.Home]--; m.counts[old.Home] == 0 {
			delete(m.counts, old.Home)
			delete(m.longMoved, old.Home)
		}
	}
	if !r.Owed() {
		m.Write.Visible.Delete(ledger.Debts.ByName(did))
		return
	}
	if refiled {
		m.Write.Visible.Set(ledger.Debtors.ByHost(r.Home, did), nil)
		m.Write.Visible.Set(reviewKey(r.Review, did), nil)
		m.counts[r.Home]++
	}
	m.Write.Visible.Set(ledger.Debts.ByName(did), codec.Marshal(r))
}

func reviewKey(at time.Duration, did string) []byte {
	return append(binary.BigEndian.AppendUint64(ledger.DebtReviews.Key(), uint64(at)), did...)
}
