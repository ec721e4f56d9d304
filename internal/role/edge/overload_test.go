package edge

import (
	"io"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

// throttled is a link that carries about 2 MB/s.
type throttled struct{ io.Reader }

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p[:min(len(p), 64<<10)])
	time.Sleep(time.Duration(n) * 500)
	return n, err
}

func TestALateEdgeClosesConsumersDownToItsShare(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.edgeShare.Store(2 * 18) // the weight of two whole feeds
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
	moved := 0
	for i, c := range clients {
		if frame := <-closed[i]; frame != nil {
			c.expectClose(*frame, ws.StatusGoingAway)
			require.Less(t, c.cursor, e.log.head())
			moved++
		}
	}
	require.Equal(t, 2, moved)
	// One that knows no other edge is taken back.
	e.connect(t, "cursor=2900", 2900).expectAll()
}

func TestACrowdOfNarrowConsumersIsThinnedWhenTheLargeOnesAreLate(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.edgeShare.Store(100)
	e.log.add(1, 1, 100)
	const narrow = 1000
	for range narrow {
		e.connect(t, "wantedDids=did:web:quiet.example.com", 1)
	}
	for range 2 {
		c := e.connect(t, "cursor=0", 0)
		c.expectAll()
		go io.Copy(io.Discard, throttled{c.input}) //nolint:errcheck // it ends with the connection
	}
	e.log.add(30, 100, 5000)
	require.Eventually(t, func() bool { return e.Audience().Consumers < narrow }, deadline, poll)
}
