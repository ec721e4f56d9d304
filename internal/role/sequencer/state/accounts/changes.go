package accounts

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// What the change feed says of any DID, known or not, is kept for the period of log
// time in which it came and for the next. That outlasts a cache in front of the
// directory. No rule reads these rows, so a replica that lacks some does not diverge.

// periodOf numbers the hours above all the minutes that were periods before Version5.
func periodOf(now time.Duration) uint64 { return 1<<32 + uint64(now/time.Hour) }

// unflushedChanges holds the rows that the store lacks, by key, for those who read without the ledger's lock.
type unflushedChanges struct {
	sync.RWMutex
	rows map[string][]byte
	// forgotten says that the rows which the store still has are to be deleted.
	forgotten bool
}

func (u *unflushedChanges) clear() {
	u.Lock()
	defer u.Unlock()
	clear(u.rows)
	u.forgotten = false
}

func changeKey(period uint64, did string) []byte {
	return append(ledger.Changes.ByNumber(period), did...)
}

// noteChange stores a model.Word, or before Version6 only its identity.
func (m *Machine) noteChange(ids *Identities, i int) {
	change := &ids.Changes[i]
	var word any = &change.Identity
	if i < len(ids.Amended) {
		word = &model.Word{Identity: change.Identity, Genesis: ids.Amended[i] == 0, Amended: ids.Amended[i]}
	}
	key, row := changeKey(periodOf(m.Totals.Now), change.DID), codec.Marshal(word)
	m.Write.Blind.Set(key, row)
	m.changes.Lock()
	defer m.changes.Unlock()
	m.changes.rows[string(key)] = row
}

func (m *Machine) ExpireChanges(before time.Duration) {
	if period := periodOf(m.Totals.Now); period > periodOf(before) {
		m.expireAmendments()
		m.Write.Blind.DeleteRange(ledger.Changes.Key(), ledger.Changes.ByNumber(period-1))
	}
}

// forgetChanges lets lookups correct what the directory has lost.
func (m *Machine) forgetChanges() {
	m.Write.Blind.DeleteRange(ledger.Changes.Key(), ledger.Changes.ByNumber(periodOf(m.Totals.Now)+1))
	m.changes.Lock()
	defer m.changes.Unlock()
	clear(m.changes.rows)
	m.changes.forgotten = true
}

// RecentChange returns the change feed's last word on a DID, or nil if it has had none for a period or two.
func (q Queries) RecentChange(did string) (word *model.Word, err error) {
	decode := func(row []byte) error {
		if word = new(model.Word); codec.Unmarshal(row, word) == nil {
			return nil
		}
		return codec.Unmarshal(row, &word.Identity)
	}
	now := q.m.published().Now
	for _, period := range []uint64{periodOf(now), periodOf(now) - 1} {
		key := changeKey(period, did)
		q.m.changes.RLock()
		row, forgotten := q.m.changes.rows[string(key)], q.m.changes.forgotten
		q.m.changes.RUnlock()
		if row != nil {
			err = decode(row)
		} else if !forgotten {
			err = q.m.DB.Get(key, decode)
		}
		if word != nil || err != nil {
			break
		}
	}
	return word, err
}

// RecentlyChanged returns the DIDs for which RecentChange has a word, in rising order.
func (q Queries) RecentlyChanged() ([]string, error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	var dids []string
	err := q.m.DB.Scan(ledger.Changes.Key(), nil, func(key, _ []byte) (bool, error) {
		dids = append(dids, string(key[len(ledger.Number(0)):]))
		return true, nil
	})
	slices.Sort(dids)
	return slices.Compact(dids), err
}
