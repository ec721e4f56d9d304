package edge

import (
	"io"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/stream"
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
	narrow := make([]*client, 1000)
	for i := range narrow {
		narrow[i] = e.connect(t, "wantedDids=did:web:quiet.example.com", 1)
	}
	for range 2 {
		c := e.connect(t, "cursor=0", 0)
		c.expectAll()
		go io.Copy(io.Discard, throttled{c.input}) //nolint:errcheck // it ends with the connection
	}
	e.log.add(30, 100, 5000)
	require.Eventually(t, func() bool { return e.Audience().Consumers < len(narrow) }, deadline, poll)

	stayed := map[uint64]bool{}
	for _, c := range e.Consumers() {
		stayed[c.ID] = true
	}
	for i, c := range narrow {
		if !stayed[uint64(i+1)] {
			frame := c.frame()
			for frame.Header.OpCode != ws.OpClose { // its progress, or a ping
				frame = c.frame()
			}
			c.expectClose(frame, ws.StatusGoingAway)
		}
	}
}

func TestAQuietConsumerThatIsSentAwayIsFirstToldHowFarItHasCome(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Quiet = time.Hour })
	const query = "?wantedDids=did:web:quiet.test"
	records, frames := w.listen(t, "/subscribe"+query, ""), w.listen(t, "/"+query, "")
	w.emit(t, w.commit(w.accounts[0], 2, 100), w.commit(w.accounts[1], 1, 100))
	require.Eventually(t, func() bool {
		return model.Count(w.Consumers(), func(c stream.Description) bool { return c.Cursor == 2 }) == 2
	}, deadline, poll)
	w.setHealth(errStopping, true)
	last := records.record()
	require.Equal(t, []any{"progress", model.Seq(2)}, []any{last.Kind, last.Cursor})
	require.Equal(t, event.ProgressFrame(2), frames.message())
	records.expectClose(records.frame(), ws.StatusGoingAway)
	frames.expectClose(frames.frame(), ws.StatusGoingAway)
}
