package state

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// What the change feed says of any DID, known or not, is kept for the period of log
// time in which it came and for the next. That outlasts a cache in front of the
// directory. No rule reads these rows, so a replica that lacks some does not diverge.
const fedPeriod = time.Minute

func periodOf(now time.Duration) uint64 { return uint64(now / fedPeriod) }

func fedKey(period uint64, did string) []byte { return append(fedTable.byNumber(period), did...) }

func (m *Machine) noteFed(change *IdentityChange) {
	key, row := fedKey(periodOf(m.totals.Now), change.DID), codec.Marshal(&change.Identity)
	m.write.Blind.Set(key, row)
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	m.unflushed.fed[string(key)] = row
}

func (m *Machine) expireFed(before time.Duration) {
	if period := periodOf(m.totals.Now); period > periodOf(before) {
		m.write.Blind.DeleteRange(fedTable.key(), fedTable.byNumber(period-1))
	}
}

// LatelyFed returns the change feed's last word on a DID, or nil if it has had none for a minute or two.
func (m *Machine) LatelyFed(did string, now time.Time) (identity *model.Identity, err error) {
	period := periodOf(m.Summary().Now)
	for age := uint64(0); age <= min(1, period) && identity == nil && err == nil; age++ {
		key := fedKey(period-age, did)
		m.unflushed.RLock()
		row := m.unflushed.fed[string(key)]
		m.unflushed.RUnlock()
		if row != nil {
			err = codec.Unmarshal(row, &identity)
		} else {
			err = m.db.Get(key, into(&identity))
		}
	}
	if identity != nil || err != nil {
		return identity, err
	}
	// A state from before these rows has the time of a known account's last change in the account.
	accounts, err := m.readAccounts([]string{did})
	if err != nil || now.Sub(time.Unix(accounts[0].Fed, 0)).Abs() > fedPeriod {
		return nil, err
	}
	return &accounts[0].Identity, nil
}
