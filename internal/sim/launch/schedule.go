package launch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	recoveryLimit = 2 * time.Minute
	leaderLimit   = 10 * time.Second
	noticeLimit   = 30 * time.Second
	// lasting is how many times as long as other faults a drawn degradation lasts.
	lasting = 5
)

// ErrNoRecovery is wrapped by the error of a run in which the relay did not get well after a fault.
var ErrNoRecovery = errors.New("the relay did not recover")

// Strike is one fault that was carried out.
type Strike struct {
	// What names the kind of fault and its victims.
	What     string
	From, To time.Time
	// Outage says that no node was serving meanwhile.
	Outage bool
}

// RunFaults carries out the scenario's faults, with time zero at start, and returns once the relay has recovered from the last.
// It calls began and ended for each, from any goroutine.
func (c *Cluster) RunFaults(ctx context.Context, s *scenario.Scenario, start time.Time, began, ended func(Strike)) error {
	if !s.HasFaults() {
		return nil
	}
	group, striking := errgroup.WithContext(ctx)
	for i, fault := range s.Faults {
		var flipped *damage
		st := striker{c, rand.New(rand.NewPCG(s.Seed, uint64(i+1))), began, ended, func(d damage) { flipped = &d }}
		group.Go(func() error {
			if !c.comes(striking, start.Add(fault.At)) {
				return context.Cause(striking)
			}
			if err := st.strike(striking, fault); err != nil || flipped == nil {
				return err
			}
			return blameRelay(pace.Retry(striking, recoveryLimit, flipped.mended))
		})
	}
	if s.RandomFaults.Gap > 0 {
		// A scrub of all that a long run stores can outlast it, so a drawn flip need not be found.
		st := striker{c, rand.New(rand.NewPCG(s.Seed, 0)), began, ended, func(damage) {}}
		group.Go(func() error {
			if !c.comes(striking, start.Add(s.RandomFaults.From)) {
				return context.Cause(striking)
			}
			return st.strikeAtRandom(striking, s.RandomFaults, start.Add(s.Load.Length()))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.awaitRecovery(ctx, true); err != nil {
		return err
	}
	if err := eachNode(c.followers, func(n *node) error { return n.awaitFollowing(ctx) }); err != nil || c.lastZone == "" {
		return blameRelay(err)
	}
	return c.awaitSurvivable(ctx, s.Relay.Zones()...)
}

// Spare lets RunFaults begin no more faults. Those under way run their course.
func (c *Cluster) Spare() { c.spareOnce.Do(func() { close(c.spared) }) }

// comes waits for the moment of a fault, and reports whether that is still to begin.
func (c *Cluster) comes(ctx context.Context, moment time.Time) bool {
	select {
	case <-time.After(time.Until(moment)):
		return ctx.Err() == nil
	case <-ctx.Done():
	case <-c.spared:
	}
	return false
}

// awaitRecovery waits until every node serves and, if asked, until all data has its full number of copies.
func (c *Cluster) awaitRecovery(ctx context.Context, copies bool) error {
	err := c.awaitHealth(ctx, recoveryLimit)
	if err == nil && copies && len(c.nodes) > 1 {
		err = pace.Retry(ctx, recoveryLimit, func() error {
			state, err := c.withRole("sequencer")[0].Cluster(ctx)
			if err == nil && state.UnderReplicated > 0 {
				err = fmt.Errorf("%d extents lack a copy", state.UnderReplicated)
			}
			return err
		})
	}
	return blameRelay(err)
}

// blameRelay makes a wait that ran out a finding against the relay.
func blameRelay(err error) error {
	if errors.Is(err, pace.ErrGaveUp) {
		return fmt.Errorf("%w: %w", ErrNoRecovery, err)
	}
	return err
}

// striker carries out faults one after another.
type striker struct {
	*Cluster
	random       *rand.Rand
	began, ended func(Strike)
	damaged      func(damage)
}

func (s striker) strikeAtRandom(ctx context.Context, plan scenario.RandomFaults, end time.Time) error {
	for {
		gap, faults := s.around(plan.Gap), s.draw(plan)
		if time.Until(end) < gap+faults[0].For || !s.comes(ctx, time.Now().Add(gap)) {
			return context.Cause(ctx)
		}
		for _, fault := range faults {
			if err := s.strike(ctx, fault); err != nil {
				return err
			}
		}
		if err := s.awaitRecovery(ctx, false); err != nil {
			return err
		}
	}
}

// draw returns a fault, and sometimes a second one to follow it at once.
func (s striker) draw(plan scenario.RandomFaults) []scenario.Fault {
	first := scenario.Fault{Kind: pick(s.random, plan.Drawable()), For: s.around(plan.For)}
	if s.random.Float64() < plan.KillAll {
		first.Kind, first.Target = scenario.Kill, scenario.AllNodes
	} else if !needsStore(first.Kind) && s.random.IntN(3) == 0 {
		first.Target = scenario.Leader
	}
	if first.Kind.Degrades() {
		first.For *= lasting
	}
	if s.random.Float64() >= plan.Second {
		return []scenario.Fault{first}
	}
	return []scenario.Fault{first, {Kind: pick(s.random, []scenario.FaultKind{scenario.Kill, scenario.Pause}), For: s.around(plan.For)}}
}

func needsStore(kind scenario.FaultKind) bool {
	return kind == scenario.FlipByte || kind == scenario.FullDisk
}

func (s striker) around(mean time.Duration) time.Duration {
	return time.Duration((0.5 + s.random.Float64()) * float64(mean))
}

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (s striker) strike(ctx context.Context, fault scenario.Fault) error {
	if fault.Kind == scenario.BucketDown {
		s.bucket.cut.Lock()
		defer s.bucket.cut.Unlock()
		strike := Strike{What: string(fault.Kind), From: time.Now()}
		s.began(strike)
		err := pace.Sleep(ctx, fault.For)
		strike.To = time.Now()
		s.ended(strike)
		return err
	}
	// No relay survives the loss of every copy, so one copy is destroyed only while the others are whole.
	if fault.Zone != "" {
		s.zoneTurn.Lock()
		defer s.zoneTurn.Unlock()
	} else if fault.Kind.Destroys() && fault.Followers == nil {
		if err := s.awaitRecovery(ctx, true); err != nil {
			return err
		}
	}
	victims, err := s.victims(ctx, fault)
	if err != nil {
		return err
	}
	var names []string
	for _, n := range victims {
		n.busy.Lock()
		defer n.busy.Unlock()
		names = append(names, n.name)
	}
	if fault.Zone != "" { // the relay's own word is all that is waited for
		if err := s.awaitSurvivable(ctx, s.lastZone); err != nil {
			return err
		}
	}
	who := strings.Join(names, ",")
	whole := len(victims) == len(s.nodes) && fault.Followers == nil
	if whole {
		who = scenario.AllNodes
	} else if fault.Zone != "" {
		who = "zone " + victims[0].group.Zone
	}
	if len(victims) < len(s.nodes) && (fault.Target == scenario.Leader || fault.Zone == scenario.Leader) {
		who += " (leader)"
	}
	stops := fault.Kind == scenario.Kill || fault.Kind == scenario.Stop || fault.Kind == scenario.Pause || fault.Kind == scenario.FullDisk
	strike := Strike{What: string(fault.Kind) + " " + who, From: time.Now(), Outage: stops && whole}
	s.began(strike)
	err = s.inflict(ctx, fault, victims)
	strike.To = time.Now()
	s.ended(strike)
	if err != nil {
		return fmt.Errorf("%s: %w", strike.What, err)
	}
	return nil
}

// victims returns nodes in the cluster's order, which is the order in which they are locked.
func (s striker) victims(ctx context.Context, fault scenario.Fault) (victims []*node, _ error) {
	for _, number := range fault.Followers {
		victims = append(victims, s.followers[number])
	}
	if victims != nil {
		return victims, nil
	} else if fault.Zone != "" {
		return s.zone(ctx, fault.Zone)
	}
	if number, err := strconv.Atoi(fault.Target); err == nil {
		return s.nodes[number : number+1], nil
	}
	candidates := s.nodes
	switch {
	case fault.Target == scenario.AllNodes || fault.Kind == scenario.RollingRestart || len(s.nodes) == 1:
		return s.nodes, nil
	case fault.Target == scenario.Leader || fault.Target == scenario.NotLeader:
		leader, err := s.leader(ctx)
		if err != nil {
			return nil, err
		}
		candidates = slices.DeleteFunc(s.withRole("sequencer"), func(n *node) bool { return (n == leader) != (fault.Target == scenario.Leader) })
	case slices.Contains(scenario.Roles, fault.Target):
		candidates = s.withRole(fault.Target)
	case needsStore(fault.Kind):
		candidates = s.withRole("store")
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no node is a %s", fault.Target)
	}
	return []*node{pick(s.random, candidates)}, nil
}

func (c *Cluster) leader(ctx context.Context) (leader *node, err error) {
	err = pace.Retry(ctx, leaderLimit, func() error {
		for _, n := range c.withRole("sequencer") {
			if state, err := n.Cluster(ctx); err == nil && state.Leader == n.advertise {
				leader = n
				return nil
			}
		}
		return fmt.Errorf("%w: no node says that it leads", ErrNoRecovery)
	})
	return leader, err
}
