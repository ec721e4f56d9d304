package edge

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// startCold starts an edge that has read nothing of a log whose events are seconds old.
func startCold(t *testing.T, fill func(*fakeLog), adjust ...func(*setup)) *testEdge {
	e := startLone(t, adjust...)
	fill(e.log)
	e.log.mu.Lock()
	defer e.log.mu.Unlock()
	e.log.bounds.Dating = model.Dating{SpacedFrom: 1, Last: e.log.bounds.Head, End: time.Now().UnixMicro(), Spacing: 1}
	return e
}

// fillCores keeps a line of jobs at the gate, and counts how often that has gone round.
func fillCores(t *testing.T, class work.Class) (rounds *atomic.Int64) {
	ctx, stop := context.WithCancel(t.Context())
	var jobs sync.WaitGroup
	t.Cleanup(func() { stop(); jobs.Wait() })
	turns := make([]atomic.Int64, 4*machine.Cores())
	for i := range turns {
		jobs.Go(func() {
			for ; ctx.Err() == nil; turns[i].Add(1) {
				work.Do(class, func() { time.Sleep(time.Millisecond) })
			}
		})
	}
	return &turns[0]
}

// It is not parallel, since it takes every core.
func TestAWideConsumerThatRejoinsDoesNotQueueForEachWrite(t *testing.T) {
	const writes = 40 * 100 * 5000 / gather.Size
	fill := func(l *fakeLog) { l.add(40, 100, 5000) }
	idle, busy := startCold(t, fill, withTLS), startCold(t, fill, withTLS)
	catchUp := func(e *testEdge) time.Duration {
		began := time.Now()
		go io.Copy(io.Discard, e.connect(t, "cursor=0", 0).input) //nolint:errcheck // it ends with the connection
		require.Eventually(t, func() bool { all := e.Consumers(); return len(all) == 1 && all[0].Cursor == e.log.head() }, deadline, poll)
		return time.Since(began)
	}
	fullTurns, rounds := catchUp(idle).Milliseconds(), fillCores(t, work.Rejoin)
	catchUp(busy)
	require.Less(t, rounds.Load(), fullTurns+writes/2)
}

func TestAConsumerThatRejoinsGetsTheLog(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startCold(t, func(l *fakeLog) {
			for range 5 {
				l.add(8, 100, 5000)
				l.addUneven(30)
			}
		}, transport)
		prompt, stalled := e.connect(t, "cursor=0", 0), e.connect(t, "cursor=7", 7)
		prompt.expectAll()
		stalled.expectAll()
	})
}
