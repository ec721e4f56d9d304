package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestABacklogIsASurgeAndABusyNetworkIsNot(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.accounts = 300, 100_000_000
		for _, h := range w.add(10, 300, usualSize) {
			h.Configure(model.Host{Accounts: 1_000_000})
		}
		for second := range 10 {
			w.run(time.Second)
			require.False(t, w.queue.Surging(w.now), second)
		}
		behind(time.Hour, w.add(60, 50, usualSize))
		for second := range 12 {
			if w.run(time.Second); second == 4 {
				w.links = megabyte
			}
			require.True(t, w.queue.Surging(w.now), second)
		}
	})
}

// oneOfNine makes the world a node of a busy cluster, whose few large hosts send most of the traffic. It returns one of those.
func (w *world) oneOfNine(healthy []*host) *host {
	w.nodes, w.consumers = 9, 10_000
	for _, h := range healthy {
		h.rate /= 5
	}
	return w.add(1, 1500, usualSize)[0]
}

func TestALargeHostOfANewRelayKeepsUpThoughSomeEdgeIsAlwaysLate(t *testing.T) {
	t.Parallel()
	for _, fence := range []time.Duration{0, 800 * time.Millisecond} {
		seeded(t, func(w *world, healthy []*host) {
			large, seen := w.oneOfNine(healthy), int64(0)
			w.noisy, w.accounts, w.fence, w.paced = true, 130_000, fence, fence > 0
			for range 30 {
				w.run(time.Second)
				require.Less(t, w.p99([]*host{large}), fence+700*time.Millisecond)
				seen, w.accounts = seen+int64(len(large.delays)), w.accounts+25_000
				large.Configure(model.Host{Accounts: seen})
			}
		})
	}
}

func TestAfterAStallHostsHaveTheWholeWindow(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.accounts, w.trip = 10_000, 3_000_000, 100*time.Millisecond
		large := w.add(1, 1300, usualSize)[0]
		large.Configure(model.Host{Accounts: 200_000})
		w.run(12 * time.Second)
		w.stalledUntil = w.now.Add(800 * time.Millisecond)
		for range 400 {
			w.run(step)
			require.False(t, w.queue.flight.probing)
		}
		require.Less(t, w.now.Sub(large.next), 50*time.Millisecond)
	})
}

func TestALateHostRegainsGroundThoughOneEdgeStaysFarBehind(t *testing.T) {
	t.Parallel()
	const givenUp = 10 * time.Second // by the leader, as plan.Audience does
	for lag, heeded := range map[time.Duration]time.Duration{4 * time.Second: 12 * time.Second, 9 * time.Second: givenUp} {
		seeded(t, func(w *world, healthy []*host) {
			large := w.oneOfNine(healthy)
			w.minority, w.links, w.accounts = true, megabyte, 3_000_000
			behind(lag, []*host{large})[0].Configure(model.Host{Accounts: 200_000})
			w.run(heeded)
			w.links, w.linksBusy = 1000*megabyte, w.now
			w.run(3*lag - heeded)
			require.Less(t, w.now.Sub(large.next), prompt)
		})
	}
}

func TestAHostThatStalledBrieflyCatchesUpThoughTheWindowIsShut(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.links = 1000, 1000
		w.run(5 * time.Second)
		stalled := behind(3*time.Second, healthy[len(healthy)-10:])
		w.run(100 * time.Millisecond)
		for _, h := range stalled {
			require.Empty(t, h.items)
		}
	})
}

func TestASurgeThatMostConsumersCannotFollowWaitsAtItsHosts(t *testing.T) {
	t.Parallel()
	for paced, worst := range map[bool]time.Duration{false: 1200 * time.Millisecond, true: 1500 * time.Millisecond} {
		for _, count := range []int{1, 5, 20} {
			seeded(t, func(w *world, healthy []*host) {
				w.consumers, w.accounts, w.links = 300, 3_000_000, float64(15+3*count)*megabyte
				if w.paced = paced; paced {
					w.fence = 800 * time.Millisecond
				}
				large := w.add(count, 200, usualSize)
				for _, h := range large {
					h.Configure(model.Host{Accounts: 10_000})
				}
				w.run(5 * time.Second)
				for _, h := range large {
					h.rate *= 8
				}
				for round := range 3 {
					w.run(8 * time.Second)
					require.Less(t, w.p99(healthy), worst, "%d hosts, round %d", count, round)
					require.Greater(t, sent(w.order)/8, 0.8*w.links, count)
				}
			})
		}
	}
}

func TestAFloodFromAHostWithManyAccountsIsNoSurge(t *testing.T) {
	t.Parallel()
	for _, size := range []int{28_000, megabyte} {
		seeded(t, func(w *world, healthy []*host) {
			w.consumers, w.accounts, w.links = 300, 3_000_000, 24*megabyte
			w.run(3 * time.Second)
			w.add(1, 300*megabyte/float64(size), size)[0].Configure(model.Host{Accounts: 10_000})
			for range 2 {
				w.run(8 * time.Second)
				require.Less(t, w.p99(healthy), prompt, size)
			}
		})
	}
}
