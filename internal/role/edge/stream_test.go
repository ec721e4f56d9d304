package edge

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestLiveAndReplayGiveTheSameBytes(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, smallCache)
		live := e.connect(t, "", 0)
		for range 4 {
			e.log.addUneven(70)
			live.expectAll()
		}
		all := e.log.since(0)
		for _, cursor := range []int64{all[len(all)/2].seq, all[len(all)/2].seq - 3, 0, 1, 70_000, all[len(all)-2].seq, e.log.head()} {
			replay := e.connect(t, fmt.Sprint("cursor=", cursor), cursor)
			replay.expectAll()
			e.log.add(2, 3, 100)
			replay.expectAll()
		}
		live.expectAll()
	})
}

func TestNoCursorStartsAtThePresentHead(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	for range 5 {
		e.log.add(1, 5, 100) // sooner than a heartbeat can tell the edge
		c := e.connect(t, "", e.log.head())
		e.log.add(1, 5, 100)
		c.expectAll()
	}
}

func TestReplayAcrossAJumpThatNoEventHasFollowed(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(1, 5, 100)
	live := e.connect(t, "", 5)
	e.log.jump(1 << 40)
	replay := e.connect(t, "cursor=2", 2)
	replay.expectAll()
	require.Never(t, func() bool { return e.feed.Check(time.Now()).Stuck > time.Second }, 1500*time.Millisecond, poll)
	require.Less(t, e.log.orderReads.Load(), int64(500), "the edge must wait, not spin")
	e.log.add(1, 5, 100)
	replay.expectAll()
	live.expectAll()
}

func TestShardsSplitTheFeed(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, smallCache)
		e.log.addUneven(100)
		var parts []*client
		for i := range uint32(3) {
			c := e.connect(t, fmt.Sprintf("cursor=0&shard=%d/3", i), 0)
			c.shard, parts = model.Shard{Index: i, Of: 3}, append(parts, c)
			c.expectAll()
		}
		e.log.addUneven(100)
		for _, c := range parts {
			c.expectAll()
		}
		require.Eventually(t, func() bool {
			var events, lag int64
			for _, c := range e.Consumers() {
				events, lag = events+c.Events, lag+c.LagEvents
			}
			return events == int64(len(e.log.since(0))) && lag == 0
		}, deadline, poll)
	})
}

func TestCursorsOutsideTheLog(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(10, 10, 100)
	e.log.trim(30)

	e.connect(t, "cursor=101", 100).expectError("FutureCursor")
	e.connect(t, "cursor=29", 100).expectError("OutdatedCursor")
	e.connect(t, "cursor=30", 30).expectAll()

	oldest := e.connect(t, "cursor=0", 30)
	oldest.expectNotice(oldest.frame(), event.Info, "OutdatedCursor")
	oldest.expectAll()
}

func TestAnEdgeThatIsBehindAcceptsANewCursor(t *testing.T) {
	t.Parallel()
	e := startLone(t, func(s *setup) { s.maxStuck = deadline })
	e.connect(t, "", 0)
	e.stores.broken.Store(true)
	e.log.add(2, 10, 100)
	c := e.connect(t, "cursor=15", 15)
	e.stores.broken.Store(false)
	c.expectAll()
}

func TestAReplayOutlastsFailingStores(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(2, 10, 100)
	e.stores.broken.Store(true)
	c := e.connect(t, "cursor=0", 0)
	require.Eventually(t, func() bool { return e.stores.reads.Load() > 4 }, deadline, poll)
	e.stores.broken.Store(false)
	c.expectAll()
}

func TestTrimmingBeforeTheFirstEventMovesCursorZero(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(4, 10, 100)
	e.stores.broken.Store(true)
	oldest, exact := e.connect(t, "cursor=0", 20), e.connect(t, "cursor=5", 40)
	e.log.trim(20)
	exact.expectError("OutdatedCursor")
	e.stores.broken.Store(false)
	oldest.expectNotice(oldest.frame(), event.Info, "OutdatedCursor")
	oldest.expectAll()
}

func TestTrimmingUnderAReaderNeverSkips(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, smallCache)
		e.log.add(30, 2, 400_000)
		c := e.connect(t, "cursor=0", 0)
		e.awaitStall(t, 1, 200*time.Millisecond)
		e.log.trim(56)
		require.Eventually(t, func() bool { return e.streams.Trimmed.Load() == 56 }, deadline, poll)
		c.expectError("ConsumerTooSlow")
		require.Positive(t, c.cursor)
		require.Less(t, c.cursor, int64(56))
	})
}

func TestAStalledReaderFindsWholeFramesAndThenTheError(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, func(s *setup) { s.Patience.Stall = 300 * time.Millisecond })
		c := e.connect(t, "", 0)
		e.log.add(40, 100, 5000)
		e.awaitStall(t, 1, 400*time.Millisecond)
		c.send(ws.NewTextFrame([]byte("unread input must not reset the connection")))
		c.expectError("ConsumerTooSlow")
		require.Positive(t, c.cursor)
	})
}

func TestAReaderThatSlipsIsClosed(t *testing.T) {
	t.Parallel()
	e := startLone(t, func(s *setup) { s.Patience.Slip = 200 * time.Millisecond })
	e.log.add(40, 100, 5000)
	c := e.connect(t, "cursor=0", 0)
	e.awaitStall(t, 1, 400*time.Millisecond)
	c.expectError("ConsumerTooSlow")
}

func TestLargeMessagesArriveWholeWhenNoBlockMayBePinned(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, func(s *setup) { s.PinnedBytes = 1 })
		e.log.add(3, 2, 1_000_000)
		c := e.connect(t, "cursor=0", 0)
		e.log.add(3, 2, 1_000_000)
		e.awaitStall(t, 1, 50*time.Millisecond)
		c.expectAll()
	})
}

// K75.
func TestAConsumerInsideALargeMessageThatExpiresGetsItsError(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport, smallCache, func(s *setup) { s.PinnedBytes = 1 })
		e.log.add(30, 2, 1_000_000)
		c := e.connect(t, "cursor=0", 0)
		e.awaitStall(t, 1, 200*time.Millisecond)
		e.log.trim(56)
		require.Eventually(t, func() bool { return e.streams.Trimmed.Load() == 56 }, deadline, poll)
		e.cache.Tend(time.Now().Add(time.Hour), 56) // its block has long left the memory
		last := c.frame()
		for last.Header.OpCode != ws.OpClose {
			last = c.frame()
		}
		code, reason := ws.ParseCloseFrameData(last.Payload)
		require.Equal(t, "1008 ConsumerTooSlow", fmt.Sprint(code, " ", reason))
		e.connect(t, "cursor=1", 60).expectError("OutdatedCursor")
	})
}

func TestPingsAreAnsweredDuringAReplay(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport)
		payload := e.log.payload(100, 5000)
		for range 400 {
			e.log.sequence(payload, 0, 100)
		}
		c := e.connect(t, "cursor=0", 0)
		e.awaitStall(t, 1, 50*time.Millisecond)
		c.send(ws.NewBinaryFrame([]byte("ignored")))
		c.send(ws.NewPingFrame([]byte("there?")))
		pong := c.read()
		require.NotNil(t, pong, "the pong did not come before the end of the replay")
		require.Equal(t, ws.NewPongFrame([]byte("there?")), *pong)
	})
}

func TestWhatAClientSendsIsBounded(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	large := e.connect(t, "", 0)
	require.NoError(t, ws.WriteHeader(large.conn, ws.Header{Fin: true, OpCode: ws.OpBinary, Masked: true, Length: 1 << 40}))
	large.expectClose(large.frame(), ws.StatusMessageTooBig)

	unmasked := e.connect(t, "", 0)
	require.NoError(t, ws.WriteFrame(unmasked.conn, ws.NewPingFrame(nil)))
	unmasked.expectClose(unmasked.frame(), ws.StatusProtocolError)

	polite := e.connect(t, "", 0)
	polite.send(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
	polite.expectClose(polite.frame(), ws.StatusNormalClosure)
	require.Eventually(t, func() bool { return e.Audience().Consumers == 0 }, deadline, poll)
}

// It measures the heap, so it does not run in parallel with other tests.
func TestStalledConsumersHoldNoBlocks(t *testing.T) {
	const consumers = 40
	for _, transport := range []func(*setup){func(*setup) {}, withTLS} {
		e := startLone(t, transport, func(s *setup) { s.CacheBytes = 9 << 20 })
		payload := e.log.payload(100, 5000)
		for range (consumers + 2) * 20 {
			e.log.sequence(payload, 0, 100)
		}
		before := heapInUse()
		for i := range int64(consumers) {
			e.connect(t, fmt.Sprint("cursor=", i*2000), 0)
		}
		e.awaitStall(t, consumers, 300*time.Millisecond)
		require.Less(t, heapInUse()-before, int64(9<<20+consumers*300<<10))
	}
}

func heapInUse() int64 {
	runtime.GC()
	runtime.GC() // pools keep their idle buffers through one collection
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestReplaysShareTheirReads(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(20, 100, 5000)
	e.connect(t, "cursor=0", 0).expectAll()
	once := e.log.payloadBytes.Load()
	require.InDelta(t, 20*100*5000, once, 1e6)
	e.connect(t, "cursor=777", 777).expectAll()
	require.Equal(t, once, e.log.payloadBytes.Load())
}

func TestReplaysThatStartEverEarlier(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.addUneven(35)
	for _, first := range slices.Backward(e.log.since(0)) {
		c := e.connect(t, fmt.Sprint("cursor=", first.seq-1), first.seq-1)
		c.expectAll()
		c.conn.Close()
	}
}
