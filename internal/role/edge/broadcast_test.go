package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

// crowd connects enough consumers for the broadcast to take them over.
func (e *testEdge) crowd(t *testing.T) []*client {
	var clients []*client
	for range 16 {
		clients = append(clients, e.connect(t, "", 0))
	}
	e.awaitSeats(t, len(clients))
	return clients
}

// awaitSeats keeps events coming, since a consumer that waits by itself looks for a seat only after one.
func (e *testEdge) awaitSeats(t *testing.T, n int) {
	require.Eventually(t, func() bool {
		seats := e.streams.Broadcasting()
		if seats != n {
			e.log.add(1, 1, 100)
		}
		return seats == n
	}, deadline, 4*poll)
}

func TestABroadcastGivesEachConsumerWhatItLacks(t *testing.T) {
	t.Parallel()
	e := startLone(t, smallCache)
	clients := e.crowd(t)
	for i := range 6 {
		cursor := max(1, e.log.head()-int64(i))
		clients = append(clients, e.connect(t, fmt.Sprint("cursor=", cursor), cursor))
		e.log.addUneven(7 * i)
		e.log.add(i, 20, 2000)
		for _, c := range clients {
			c.expectAll()
		}
	}
	e.awaitSeats(t, len(clients))
	clients[0].expectAll()
	clients[1].expectAll()
	clients[0].send(ws.NewPingFrame([]byte("there?")))
	require.Equal(t, "there?", string(clients[0].frame().Payload))
	e.stop()
	clients[1].expectClose(clients[1].frame(), ws.StatusGoingAway)
}

func TestAConsumerThatStallsLeavesTheBroadcastAndComesBack(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	clients := e.crowd(t)
	stalled, gone := clients[0], clients[1]
	gone.conn.Close()
	for range 20 {
		e.log.add(4, 20, 5000)
		for _, c := range clients[2:] {
			c.expectAll()
		}
	}
	e.awaitStall(t, 1, 50*time.Millisecond)
	e.awaitSeats(t, len(clients)-2)
	stalled.expectAll()
	e.awaitSeats(t, len(clients)-1)
}
