package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/wait"
)

func TestTheLeastBusyHostGivesWayIfNoneIsQuiet(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, 2)
	slower, busy, waiting := c.newPDS(), c.newPDS(), c.newPDS()
	slower.post(slower.account("alice"), 1)
	slower.assign()
	slower.awaitCursor(0, 1)
	busy.post(busy.account("bob"), 1)
	busy.assign()
	busy.awaitCursor(0, 1)
	waiting.post(waiting.account("carol"), 1)
	waiting.assign()
	c.await("a host waits", func() bool { return c.ingest.Warning() != "" })

	for _, later := range []time.Duration{0, 2 * time.Minute} {
		c.ingest.current.Load().endTurns(time.Now().Add(later))
	}
	waiting.awaitCursor(0, 1)
	require.Len(t, busy.dials(), 1)
}

func TestANewcomerGetsATurnThoughKnownHostsAlwaysWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sockets, _ := files.Budget{Streams: 1, Hosts: 1}.NewSlots()
		for range 3 {
			go func() {
				for t.Context().Err() == nil && sockets.Take(t.Context()) == nil {
					wait.Sleep(t.Context(), quietTurn)
					sockets.Release()
				}
			}()
		}
		synctest.Wait()
		served := make(chan error, 1)
		go func() { served <- (&newcomers{first: semaphore.NewWeighted(1)}).take(t.Context(), sockets) }()
		time.Sleep(5 * quietTurn)
		require.Len(t, served, 1)
	})
}
