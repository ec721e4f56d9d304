package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	narrowRate = 100e6 / 8
	// nameLimit is how long the relay has to name a degraded node.
	nameLimit = 10 * time.Second
)

// degrade makes the victims work badly for as long as the fault lasts.
func (s striker) degrade(ctx context.Context, fault scenario.Fault, victims []*node) error {
	end, suspects := time.Now().Add(fault.For), victims
	if fault.Kind == scenario.PartialPartition {
		near, far := s.sides(victims[0])
		suspects = slices.Concat(near, far)
		defer s.links.add(&cut{nodes: near, in: true, out: true, peers: far})()
	} else {
		for _, unit := range units(fault, victims) {
			defer s.slow(unit, fault)()
		}
	}
	for fault.Harmless && time.Now().Before(end) {
		if err := eachNode(victims, func(n *node) error { return n.Health(ctx) }); err != nil {
			return fmt.Errorf("%w: a node is out of service for a fault that is harmless: %w", ErrNoRecovery, err)
		}
		if err := pace.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	if fault.Named {
		if err := pace.Retry(ctx, nameLimit, func() error { return namesOneOf(ctx, suspects) }); err != nil {
			return blameRelay(err)
		}
	}
	return pace.Until(ctx, end)
}

func (s striker) slow(nodes []*node, fault scenario.Fault) (heal func()) {
	switch fault.Kind {
	case scenario.LossyLink:
		return s.links.add(&cut{nodes: nodes, out: true, arrival: func(now time.Time, size int, _ bool) time.Time { return lossyArrival(now, size) }})
	case scenario.LongRoute:
		return s.links.add(&cut{nodes: nodes, in: true, out: true, longer: fault.By / 2})
	case scenario.NarrowLink:
		rate, queues := cmp.Or(float64(fault.Rate), narrowRate), map[bool]*queue{true: {}, false: {}}
		return s.links.add(&cut{nodes: nodes, in: true, out: true, arrival: func(now time.Time, size int, inwards bool) time.Time {
			return queues[inwards].join(now, time.Duration(float64(size)/rate*float64(time.Second)))
		}})
	}
	set := func(slow bool) {
		for _, n := range nodes {
			n.disk.slow.Store(slow)
		}
	}
	set(true)
	return func() { set(false) }
}

// units are the groups of victims whose links to all others are struck. A zone keeps those inside it.
func units(fault scenario.Fault, victims []*node) [][]*node {
	if fault.Zone != "" {
		return [][]*node{victims}
	}
	return slices.Collect(slices.Chunk(victims, 1))
}

// sides splits the nodes into the victim's side and another as large, and leaves one or two that reach both.
func (s striker) sides(victim *node) (near, far []*node) {
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == victim })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	size := len(others) / 2
	return append([]*node{victim}, others[:size-1]...), others[size-1 : 2*size-1]
}

// namesOneOf fails unless one of the nodes' health says that it is degraded, or cut off from the leader.
func namesOneOf(ctx context.Context, nodes []*node) error {
	for _, n := range nodes {
		refusal, refused := errors.AsType[*admin.StatusError](n.Health(ctx))
		if refused && (strings.Contains(refusal.Answer, "degraded") || len(nodes) > 1 && strings.Contains(refusal.Answer, "no leader")) {
			return nil
		}
	}
	return errors.New("no node's health says that it is degraded")
}
