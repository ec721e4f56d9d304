package accounts

import (
	"bytes"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// What the change feed says of any DID, known or not, is kept for the period of log
// time in which it came and for the next. That outlasts a cache in front of the
// directory. No rule reads these rows, so a replica that lacks some does not diverge.

// The period is an hour, and before Version5 a minute. Hours are numbered above all minutes.
func minuteOf(now time.Duration) uint64 { return uint64(now / time.Minute) }
func hourOf(now time.Duration) uint64   { return 1<<32 + uint64(now/time.Hour) }

func (m *Machine) periodOf(now time.Duration) uint64 {
	if m.Reached(model.Version5) {
		return hourOf(now)
	}
	return minuteOf(now)
}

func changeKey(period uint64, did string) []byte {
	return append(ledger.Changes.ByNumber(period), did...)
}

func (m *Machine) noteChange(change *IdentityChange) {
	key, row := changeKey(m.periodOf(m.Totals.Now), change.DID), codec.Marshal(&change.Identity)
	m.Write.Blind.Set(key, row)
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	m.unflushed.changes[string(key)] = row
}

func (m *Machine) ExpireChanges(before time.Duration) {
	if period := m.periodOf(m.Totals.Now); period > m.periodOf(before) {
		m.Write.Blind.DeleteRange(ledger.Changes.Key(), ledger.Changes.ByNumber(period-1))
	}
}

// forgetChanges lets lookups correct what the directory has lost.
func (m *Machine) forgetChanges() {
	m.Write.Blind.DeleteRange(ledger.Changes.Key(), ledger.Changes.ByNumber(hourOf(m.Totals.Now)+1))
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	clear(m.unflushed.changes)
}

// RecentChange returns the change feed's last word on a DID, or nil if it has had none for a period or two.
func (q Queries) RecentChange(did string) (identity *model.Identity, err error) {
	now := q.m.published().Now
	for _, period := range []uint64{hourOf(now), hourOf(now) - 1, minuteOf(now), minuteOf(now) - 1} {
		key := changeKey(period, did)
		q.m.unflushed.RLock()
		row := q.m.unflushed.changes[string(key)]
		q.m.unflushed.RUnlock()
		if row != nil {
			err = codec.Unmarshal(row, &identity)
		} else {
			err = q.m.DB.Get(key, ledger.Into(&identity))
		}
		if identity != nil || err != nil {
			break
		}
	}
	return identity, err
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

// ResolvedSince looks through some accounts after a DID for those that the directory has stated since a moment, and returns where to go on from.
func (q Queries) ResolvedSince(moment time.Time, after string) (dids []string, next string, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, after, err
	}
	seen := 0
	err = q.m.DB.Scan(ledger.Accounts.Key(), justAfter(after), func(did, value []byte) (bool, error) {
		var a account
		if err := a.decode(value); err != nil {
			return false, err
		}
		if a.Resolved > max(moment.Unix(), imported) && bytes.HasPrefix(did, []byte("did:plc:")) {
			dids = append(dids, string(did))
		}
		if seen++; seen >= maxSkipped {
			next = string(did)
		}
		return next == "", nil
	})
	return dids, next, err
}
