package accounts

import (
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// An account whose host is turned away has no home, and so no check. It is filed under that host's name until the host is added, or it moves on.

// rehomedAtOnce keeps a large host's accounts from holding up live events.
const rehomedAtOnce = 1024

func evictedKey(host, did string) []byte { return ledger.Evicted.ByName(host + "\x00" + did) }

// Evict stops counting accounts under a host that has not passed its admission.
func (m *Machine) Evict(h *hosts.Row, dids []string) {
	for _, did := range dids {
		if a := m.account(did); h.IsCandidate() && a.Place.Home == h.ID {
			m.moveHome(a, nil)
			m.Write.Visible.Set(evictedKey(a.Identity.Host, did), nil)
			m.settle(a)
		}
	}
}

// Rehome takes hosts that may have been added, and gives them back their evicted accounts. It leaves the rest of a long list to the next ticks.
func (m *Machine) Rehome(names []string) {
	room := rehomedAtOnce
	for _, name := range names {
		h := m.hosts.Named(name)
		if h == nil || h.IsCandidate() {
			continue
		}
		dids := m.keysUnder(evictedKey(name, ""), room+1)
		if len(dids) > room {
			m.Write.Visible.Set(ledger.Rehoming.ByName(name), nil)
			dids = dids[:room]
		}
		room -= len(dids)
		for _, did := range dids {
			m.Write.Visible.Delete(evictedKey(name, did))
			if a := m.account(did); a.Identity.Host == name {
				m.moveHome(a, h)
				m.settle(a)
			}
		}
	}
}

// RehomeMore goes on where Rehome has stopped.
func (m *Machine) RehomeMore() {
	names := m.keysUnder(ledger.Rehoming.Key(), rehomedAtOnce)
	for _, name := range names {
		m.Write.Visible.Delete(ledger.Rehoming.ByName(name))
	}
	m.Rehome(names)
}

func (m *Machine) keysUnder(prefix []byte, most int) (keys []string) {
	m.Check(m.Write.Scan(prefix, nil, func(key, _ []byte) (bool, error) {
		keys = append(keys, string(key))
		return len(keys) < most, nil
	}))
	return keys
}
