package state

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// What the change feed says of any DID, known or not, is kept for the period of log
// time in which it came and for the next. That outlasts a cache in front of the
// directory. No rule reads these rows, so a replica that lacks some does not diverge.
const changePeriod = time.Minute

func periodOf(now time.Duration) uint64 { return uint64(now / changePeriod) }

func changeKey(period uint64, did string) []byte { return append(changeTable.byNumber(period), did...) }

func (m *Machine) noteChange(change *IdentityChange) {
	key, row := changeKey(periodOf(m.totals.Now), change.DID), codec.Marshal(&change.Identity)
	m.write.Blind.Set(key, row)
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	m.unflushed.changes[string(key)] = row
}

func (m *Machine) expireChanges(before time.Duration) {
	if period := periodOf(m.totals.Now); period > periodOf(before) {
		m.write.Blind.DeleteRange(changeTable.key(), changeTable.byNumber(period-1))
	}
}

// RecentChange returns the change feed's last word on a DID, or nil if it has had none for a minute or two.
func (m *Machine) RecentChange(did string) (identity *model.Identity, err error) {
	period := periodOf(m.Summary().Now)
	for age := uint64(0); age <= min(1, period) && identity == nil && err == nil; age++ {
		key := changeKey(period-age, did)
		m.unflushed.RLock()
		row := m.unflushed.changes[string(key)]
		m.unflushed.RUnlock()
		if row != nil {
			err = codec.Unmarshal(row, &identity)
		} else {
			err = m.db.Get(key, into(&identity))
		}
	}
	return identity, err
}
