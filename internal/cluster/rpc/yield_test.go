package rpc

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc/spare"
	"driftwood.example/driftwood/internal/system/congestion"
)

// fakeSocket gets 100 KB through between any two looks.
type fakeSocket struct {
	mu    sync.Mutex
	state congestion.Sending
	looks int
	rate  uint32
}

func (s *fakeSocket) Sending() congestion.Sending {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.looks, s.state.Arrived = s.looks+1, s.state.Arrived+100_000
	return s.state
}

func (s *fakeSocket) Limit(rate uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rate = rate
}

func (s *fakeSocket) Acknowledge() {}

// pass returns the looks in some time with a round trip, and the limit after that.
func (s *fakeSocket) pass(span, trip time.Duration, waiting bool) (looks int, rate uint32) {
	s.mu.Lock()
	s.looks, s.state.Trip, s.state.Waiting = 0, trip, waiting
	s.mu.Unlock()
	time.Sleep(span)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.looks, s.rate
}

func TestASocketIsLimitedOnlyBehindAQueueAndWatchedOnlyWhileItSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all peers
		// Only the older connection has ever found the link empty.
		older, s := &fakeSocket{state: congestion.Sending{Shortest: time.Millisecond}}, &fakeSocket{state: congestion.Sending{Shortest: 50 * time.Millisecond}}
		defer all.leave(all.join("peer", older), older)
		p := all.join("peer", s)
		defer all.leave(p, s)
		p.add(s, 1)
		p.sending(100)
		looks, _ := s.pass(time.Second, time.Millisecond, true)
		require.Zero(t, looks)

		p.sending(wakeBytes)
		looks, rate := s.pass(time.Second, time.Millisecond, true)
		require.Positive(t, looks)
		require.Zero(t, rate, "the socket is left alone")
		_, rate = s.pass(time.Second/2, 50*time.Millisecond, true)
		require.InDelta(t, 150_000, rate, 50_000)
		_, rate = s.pass(6*time.Second, time.Millisecond, true)
		require.EqualValues(t, spare.Unlimited, rate)

		s.pass(time.Second/2, 50*time.Millisecond, true)
		looks, rate = s.pass(time.Hour, 50*time.Millisecond, false)
		require.LessOrEqual(t, looks, 5)
		require.EqualValues(t, spare.Unlimited, rate, "a later read finds no limit from long ago")
	})
}
