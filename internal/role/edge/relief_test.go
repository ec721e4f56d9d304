package edge

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

func TestWhileCoresAreShortTheFormsThatFewTakeAreSentPlain(t *testing.T) {
	t.Parallel()
	var short atomic.Bool
	started := time.Now()
	w := startWorld(t, func(s *setup) {
		s.CoreWaits = func() time.Duration {
			if short.Load() {
				return time.Since(started)
			}
			return 0
		}
	})
	frames := w.listen(t, "/", offerDeflate)
	var likes, crowd []*listener
	for range pace.MostRelieved + 1 {
		likes = append(likes, w.listen(t, "/subscribe?wantedCollections=test.feed.like", offerDeflate))
		crowd = append(crowd, w.listen(t, "/subscribe", offerDeflate))
	}
	// flow checks every message of a block, and reports which of the three groups got theirs plain.
	flow := func() (plain [3]bool) {
		after := w.log.head()
		for _, l := range []*listener{frames, likes[0], crowd[0]} {
			l.wire, l.size = 0, 0
		}
		var commits [][]byte
		for range 40 {
			commits = append(commits, w.commit(w.accounts[0], 1, 100))
		}
		w.emit(t, commits...)
		for _, logged := range w.log.since(after) {
			require.Equal(t, logged.frame(), frames.message())
		}
		records := w.records(t, after)
		for i := range crowd {
			likes[i].expect(records, func(r record) bool { return r.Commit.Collection == "test.feed.like" })
			crowd[i].expect(records, nil)
		}
		return [3]bool{frames.wire == frames.size, likes[0].size > 0 && likes[0].wire == likes[0].size, crowd[0].wire == crowd[0].size}
	}
	flowUntil := func(want [3]bool) {
		for end := time.Now().Add(deadline); flow() != want; time.Sleep(50 * time.Millisecond) {
			require.True(t, time.Now().Before(end), "wanted %v", want)
		}
	}
	require.Equal(t, [3]bool{}, flow())
	short.Store(true)
	flowUntil([3]bool{true, true, false})
	short.Store(false)
	flowUntil([3]bool{})
}

// It is not parallel, since it takes every core.
func TestAConsumerThatTheEdgeLetsFallBehindStaysAsUrgent(t *testing.T) {
	e := startLone(t, func(s *setup) { s.CacheBytes = 32 << 10 })
	c := e.connect(t, "", 0)
	require.Eventually(t, func() bool { return e.feed.Check(time.Now()).Running }, deadline, poll)
	e.log.add(1, 1, 100)
	c.expectAll()

	lesser := workOf(t, "rejoin", "replay")
	// A round stays live if the consumer has taken up all its blocks before it waits.
	for end := time.Now().Add(deadline); testutil.ToFloat64(e.metrics.HistoryBytes) == 0; {
		require.True(t, time.Now().Before(end))
		require.Eventually(t, func() bool { return e.Consumers()[0].Cursor == c.cursor }, deadline, poll)
		func() {
			for range machine.Cores() {
				defer work.Enter(work.Live).Leave()
			}
			e.log.add(20, 3, 1000) // more than the cache holds, and less than the socket takes at once
			require.Eventually(t, func() bool { return e.Newest() == e.log.head() }, deadline, poll)
			require.Equal(t, c.cursor, e.Consumers()[0].Cursor, "a write waits its turn")
		}()
		c.expectAll()
	}
	require.Equal(t, lesser, workOf(t, "rejoin", "replay"))
}

// It is not parallel, since it reads the process's own counts.
func TestSmallWritesDoNotQueueWithWideConsumers(t *testing.T) {
	e := startLone(t)
	c, before := e.connect(t, "", 0), workOf(t, "courier")
	for end := time.Now().Add(deadline); workOf(t, "courier") == before; time.Sleep(poll) { // until it has left its writes to the couriers
		require.True(t, time.Now().Before(end))
		e.log.add(1, 1, 100)
		c.expectAll()
	}
}

// It is not parallel, since it takes every core.
func TestANarrowConsumerThatIsLateStaysWithTheCouriers(t *testing.T) {
	const blocks = 1100 // more than one batch takes, and more bytes than a small write has
	e := startLone(t)
	c := e.connect(t, "", 0)
	// A round may fail for other reasons, as when its blocks leave memory on a slow machine.
	for end, stayed := time.Now().Add(4*deadline), false; !stayed; {
		require.True(t, time.Now().Before(end))
		for before := workOf(t, "courier"); workOf(t, "courier") == before; time.Sleep(poll) {
			e.log.add(1, 1, 1)
			c.expectAll()
		}
		before := workOf(t, "send")
		func() {
			for range machine.Cores() {
				defer work.Enter(work.Live).Leave()
			}
			for range blocks {
				for e.log.add(1, 1, 1); e.Newest() < e.log.head(); runtime.Gosched() { // so that each is a block
					require.True(t, time.Now().Before(end))
				}
			}
			time.Sleep(500 * time.Millisecond)
		}()
		c.expectAll()
		e.log.add(1, 1, 1)
		c.expectAll()
		time.Sleep(10 * poll) // for a goroutine's turn to be counted
		stayed = workOf(t, "send") == before
	}
}

// workOf is the time that the process has given to some classes.
func workOf(t *testing.T, classes ...string) (seconds float64) {
	registry := prometheus.NewRegistry()
	work.Register(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, metric := range families[0].GetMetric() { // driftwood_work_seconds_total
		if slices.Contains(classes, metric.GetLabel()[0].GetValue()) {
			seconds += metric.GetCounter().GetValue()
		}
	}
	return seconds
}
