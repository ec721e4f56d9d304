package state

import (
	"fmt"
	"net/netip"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// HostTakedown takes down some accounts of a host. Undo restores only those that went down that way.
type HostTakedown struct {
	DIDs []string
	Undo bool `cbor:",omitempty"`
}

func (m *Machine) takeDownWithHost(t *HostTakedown) (changed int) {
	for _, did := range t.DIDs {
		a := m.account(did)
		if t.Undo && !a.WithHost || !t.Undo && a.TakenDown {
			continue
		}
		m.takeDown(did, !t.Undo)
		a.WithHost = !t.Undo
		if a.WithHost && a.Parked > 0 {
			m.dropParked(a)
		}
		changed++
	}
	return changed
}

// dropBacklog has the host read from its newest event. The new epoch has its list compared, which resyncs what was passed over.
func (m *Machine) dropBacklog(name string) error {
	h := m.admittedHost(name)
	if h == nil {
		return fmt.Errorf("host %s: %w", name, control.ErrNotFound)
	}
	m.advance(h, model.StreamPosition{Epoch: max(h.Position.Epoch, h.Claimed.Epoch) + 1, Cursor: model.Live})
	m.setReader(h, h.Node)
	return nil
}

// banConsumer changes the view, which is how every edge hears of it.
func (m *Machine) banConsumer(addresses string, banned bool) error {
	prefix, err := netip.ParsePrefix(addresses)
	if err != nil {
		return err
	}
	bans := without(m.policy.BannedConsumers, prefix)
	switch {
	case banned && len(bans) >= control.MaxConsumerBans:
		return fmt.Errorf("%w: at most %d addresses or ranges can be banned", control.ErrUnsafe, control.MaxConsumerBans)
	case banned:
		bans = append(bans, prefix)
		slices.SortFunc(bans, netip.Prefix.Compare)
	case len(bans) == len(m.policy.BannedConsumers):
		return fmt.Errorf("a ban on %s: %w", addresses, control.ErrNotFound)
	}
	m.policy.BannedConsumers, m.dirty.policy, m.totals.ViewVersion = bans, true, m.totals.Applied
	return nil
}
