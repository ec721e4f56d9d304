package edge

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// throttled is a link that carries about 2 MB/s.
type throttled struct{ io.Reader }

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p[:min(len(p), 64<<10)])
	time.Sleep(time.Duration(n) * 500)
	return n, err
}

func TestAnOverloadedEdgeClosesItsOldestConsumersDownToItsShare(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.edgeShare.Store(2)
	e.log.add(1, 1, 100)
	closed := make([]chan *ws.Frame, 4)
	var clients []*client
	for range closed {
		c := e.connect(t, "cursor=0", 0)
		c.expectAll()
		c.input, clients = throttled{c.input}, append(clients, c)
	}
	e.log.add(30, 100, 5000)
	for i, c := range clients {
		closed[i] = make(chan *ws.Frame, 1)
		go func() {
			defer close(closed[i])
			closed[i] <- c.read()
		}()
	}
	for i, c := range clients {
		if frame := <-closed[i]; i >= 2 {
			require.Nil(t, frame)
		} else {
			require.NotNil(t, frame)
			c.expectClose(*frame, ws.StatusGoingAway)
			require.Less(t, c.cursor, e.log.head())
		}
	}
	// One that knows no other edge is taken back.
	e.connect(t, "cursor=2900", 2900).expectAll()
}

func TestAnEdgeWithItsShareRefusesConsumersOnlyWhileAnotherSheds(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.edgeShare.Store(1)
	e.log.shedding.Store(true)
	require.Eventually(t, func() bool { return e.roster.share.Load() == 1 }, deadline, poll)
	e.connect(t, "", 0)
	status, _ := e.refused(t, http.MethodGet, "", true)
	require.Equal(t, http.StatusServiceUnavailable, status)
	e.log.shedding.Store(false)
	require.Eventually(t, func() bool { return e.roster.share.Load() == 0 }, deadline, poll)
	e.connect(t, "", 0)
}

func TestTheRingGrowsForAConsumerThatFallsBehind(t *testing.T) {
	t.Parallel()
	e := startLone(t, smallCache, func(s *setup) { s.SpareBytes = 64 << 20 })
	c := e.connect(t, "", 0)
	e.log.add(1, 1, 100)
	c.expectAll()
	require.Eventually(t, func() bool { return e.Audience().Live == 1 }, deadline, poll)
	payloads := make([]model.Payload, 16) // made beforehand, lest the consumer count as stalled meanwhile
	for i := range payloads {
		payloads[i] = e.log.payload(5, 100_000)
	}
	for _, payload := range payloads {
		e.log.sequence(payload, 0, 5)
	}
	span := func() block.Span { return e.feed.Check(time.Now()).Span }
	require.Eventually(t, func() bool { return span().Last == e.log.head() }, deadline, poll)
	require.Greater(t, span().Size, int64(2<<20))
	reads := e.stores.reads.Load()
	c.expectAll()
	require.Equal(t, reads, e.stores.reads.Load(), "the stores were read again")
	require.Eventually(t, func() bool {
		e.log.add(1, 1, 100)
		c.expectAll()
		return span().Size <= 1<<20
	}, deadline, poll, "the memory is given back")
}
