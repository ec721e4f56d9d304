package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// busyNode makes the world one of six nodes that carry 20,000 commits a second. Small hosts send 11 MB/s, and large ones 8.
func (w *world) busyNode() (small, large []*host) {
	w.nodes, w.consumers, w.accounts = 6, 10_000, 6_000_000
	for _, h := range w.order {
		h.next = w.now.Add(time.Hour)
	}
	small, large = w.add(200, 10, usualSize), w.add(5, 290, usualSize)
	for _, h := range small {
		h.Configure(model.Host{Accounts: 3000})
	}
	for _, h := range large {
		h.Configure(model.Host{Accounts: 87_000})
	}
	return small, large
}

// stall runs while the node, two stores and the leader each stand still for a quarter of the time, for so long at once on average.
func (w *world) stall(length, mean time.Duration) {
	var from, until [4]time.Time
	for end := w.now.Add(length); w.now.Before(end); w.advance() {
		at := w.now
		for i := range until {
			if !until[i].After(w.now) {
				from[i] = w.now.Add(seconds(3 * mean.Seconds() * w.random.ExpFloat64()))
				until[i] = from[i].Add(seconds(mean.Seconds() * min(w.random.ExpFloat64(), 3)))
			}
			if i == 0 {
				if !from[0].After(w.now) {
					w.stalledUntil = until[0]
				}
				continue
			}
			if at = at.Add(20 * time.Millisecond); !from[i].After(at) {
				at = later(at, until[i])
			}
			if i == 2 {
				w.trip = at.Sub(w.now)
			}
		}
		w.quorum = at.Sub(w.now) - w.trip
	}
}

func TestLargeHostsKeepUpWhileEveryNodeStalls(t *testing.T) {
	t.Parallel()
	for _, relay := range []float64{21, 25} {
		seeded(t, func(w *world, _ []*host) {
			small, large := w.busyNode()
			w.relay = relay * megabyte
			w.run(10 * time.Second)
			w.stall(time.Minute, 300*time.Millisecond)
			require.Less(t, w.p99(large), 2*time.Second, relay)
			require.Less(t, w.p99(small), 2*time.Second, relay)
		})
	}
}

// The flight can know of a longer trip only once the first has ended.
func TestTripsThatBecomeLongCostAtMostOneMore(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{500 * time.Millisecond, time.Second} {
		seeded(t, func(w *world, _ []*host) {
			_, large := w.busyNode()
			w.relay = 40 * megabyte
			w.run(10 * time.Second)
			w.trip = trip
			w.run(30 * time.Second)
			require.Less(t, w.p99(large), 2*trip)
		})
	}
}

// For 12 s the node cannot carry even its small hosts. Then it has 11 MB/s to spare.
func TestHostsThatWerePassedOverCatchUpOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	for name, beside := range map[string]func(*world){
		"a late edge": func(w *world) { w.noise = time.Second },
		"a backlog":   func(w *world) { behind(time.Hour, w.add(60, 10, usualSize)) },
	} {
		seeded(t, func(w *world, _ []*host) {
			small, large := w.busyNode()
			w.run(10 * time.Second)
			beside(w)
			w.relay = 10 * megabyte
			w.run(12 * time.Second)
			require.Greater(t, w.p99(large), outage, name)
			w.relay = 30 * megabyte
			w.run(22 * time.Second)
			w.run(time.Second)
			require.Less(t, w.p99(large), time.Second, name)
			require.Less(t, w.p99(small), prompt, name)
		})
	}
}

func TestAStallGivesBulkNoRoomAheadOfLiveHosts(t *testing.T) {
	t.Parallel()
	for name, add := range map[string]func(*world){
		"backlog": func(w *world) { behind(time.Hour, w.add(60, 50, usualSize)) },
		"flood":   func(w *world) { w.add(1, 10_000, 28_000) },
	} {
		seeded(t, func(w *world, healthy []*host) {
			w.relay, w.consumers = 40*megabyte, 300
			w.run(5 * time.Second)
			add(w)
			w.run(10 * time.Second)
			w.stalledUntil = w.now.Add(time.Second)
			w.run(2500 * time.Millisecond)
			w.run(4 * time.Second)
			require.Less(t, w.p99(healthy), prompt, name)
		})
	}
}

func TestAfterAnOutageOfTheNodeItsHostsHaveReturned(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.run(3 * time.Second)
		w.relay, w.quorum = 15*megabyte, 20*time.Second
		w.run(10 * time.Second)
		w.quorum = 0
		w.run(13 * time.Second)
		for _, h := range healthy[:20] {
			require.True(t, h.returned)
		}
	})
}
