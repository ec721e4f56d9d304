package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (e *testEdge) awaitFeed(t *testing.T, running bool) {
	t.Helper()
	require.Eventually(t, func() bool { return e.feed.Check(time.Now()).Running == running }, deadline, poll)
}

func TestAnEmptyEdgeHasWhatACrowdThatComesOverHasMissed(t *testing.T) {
	t.Parallel()
	e := startOneOfTwo(t)
	e.log.consumers.Store(standbyCrowd)
	e.awaitFeed(t, true)
	e.log.add(3, 5, 100)
	require.Eventually(t, func() bool { return e.Newest() == 15 }, deadline, poll)
	reads := e.stores.reads.Load()
	c := e.connect(t, "cursor=3", 3)
	c.expectAll()
	require.Equal(t, reads, e.stores.reads.Load())

	c.conn.Close()
	e.log.consumers.Store(standbyCrowd - 1)
	e.awaitFeed(t, false)
}

func TestAnEmptyEdgeThatWasCutOffBeginsAgainAtTheHead(t *testing.T) {
	t.Parallel()
	e := startOneOfTwo(t)
	e.log.consumers.Store(standbyCrowd)
	e.awaitFeed(t, true)
	e.stores.broken.Store(true)
	e.log.add(3, 5, 100)
	require.Eventually(t, func() bool { return e.Newest() == 15 && e.Health() == nil }, deadline, poll)
}
