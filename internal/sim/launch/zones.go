package launch

import (
	"context"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func zoneFlag(n *node) string { return "--zone=" + n.group.Zone }

// Crossed returns the bytes that have gone between zones so far.
func (c *Cluster) Crossed() int64 { return c.links.crossed.Load() }

// zone returns the nodes of a fault's zone.
func (s striker) zone(ctx context.Context, name string) ([]*node, error) {
	switch name {
	case scenario.Leader:
		leader, err := s.leader(ctx)
		if err != nil {
			return nil, err
		}
		name = leader.group.Zone
	case scenario.AnotherZone:
		name = pick(s.random, slices.DeleteFunc(s.withRole("store"), func(n *node) bool { return n.group.Zone == s.lastZone })).group.Zone
	}
	s.lastZone = name
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.group.Zone != name }), nil
}

func (c *Cluster) awaitSurvivable(ctx context.Context, zones ...string) error {
	return blameRelay(pace.Retry(ctx, recoveryLimit, func() error {
		state, err := c.withRole("sequencer")[0].Cluster(ctx)
		for _, name := range zones {
			if err == nil && !slices.ContainsFunc(state.Zones, func(z admin.Zone) bool { return z.Name == name && z.Survivable }) {
				err = fmt.Errorf("the status does not say that it would survive the loss of zone %s: %+v", name, state.Zones)
			}
		}
		return err
	}))
}
