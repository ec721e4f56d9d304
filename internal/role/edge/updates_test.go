package edge

import (
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/system/wait"
)

// begin sends half a message, and returns once the edge has read that.
func (l *listener) begin(message []byte) (finish func()) {
	l.send(ws.NewFrame(ws.OpText, false, message[:len(message)/2]))
	l.send(ws.NewPingFrame(nil))
	require.Equal(l.tb, ws.OpPong, l.frame().Header.OpCode)
	return func() { l.send(ws.NewFrame(ws.OpContinuation, true, message[len(message)/2:])) }
}

// followFirst returns a consumer of the first account, which is at the head.
func (w *world) followFirst(t *testing.T) *listener {
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	l := w.listen(t, "/subscribe?cursor=1&wantedDids="+w.accounts[0].DID, "")
	l.expect(w.records(t, 0), nil)
	return l
}

// postBoth has the second account post and then the first, and returns once another consumer has both.
func (w *world) postBoth(t *testing.T) {
	w.emit(t, w.commit(w.accounts[1], 1, 100), w.commit(w.accounts[0], 1, 100))
	w.listen(t, "/subscribe?cursor=2", "").expect(w.records(t, 1), nil)
}

func (w *world) wantBoth(dids int) []byte {
	return update(jetstream.Options{WantedDIDs: manyDIDs(dids, w.accounts[0].DID, w.accounts[1].DID)})
}

func TestAStreamWaitsForAnUpdateThatHasBegun(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		w := startWorld(t, transport)
		l := w.followFirst(t)
		finish := l.begin(w.wantBoth(2))
		w.postBoth(t)
		finish()
		l.expect(w.records(t, 1), nil)
	})
}

func TestAStreamWaitsForUpdatesThatTheRateHoldsBack(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		w := startWorld(t, transport)
		l := w.followFirst(t)
		earlier := ws.NewTextFrame(update(jetstream.Options{WantedDIDs: manyDIDs(10_000, w.accounts[0].DID)}))
		for range 5 {
			l.sendRead(earlier.Payload)
		}
		var rest []byte
		for _, frame := range []ws.Frame{ws.NewPingFrame(nil), earlier, ws.NewTextFrame(w.wantBoth(10_000))} {
			rest = append(rest, ws.MustCompileFrame(ws.MaskFrame(frame))...)
		}
		go func() { _, _ = l.conn.Write(rest) }()
		require.Equal(t, ws.OpPong, l.frame().Header.OpCode)
		w.awaitStall(t, 1, 0)
		w.postBoth(t)
		l.expect(w.records(t, 1), nil)
	})
}

func TestAnUpdateThatFailsPassesNoEvent(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	l := w.followFirst(t)
	finish := l.begin(update(jetstream.Options{WantedDIDs: []string{"no DID"}}))
	w.postBoth(t)
	finish()
	failure := l.record()
	require.Equal(t, "InvalidOptions", failure.Error.Name, failure.text)
	require.Equal(t, testTimes.Micros(1), failure.Micros)
}

func TestAnUpdateThatNeverEndsEndsTheStream(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Patience.Stall = time.Second })
	l := w.followFirst(t)
	l.send(ws.NewFrame(ws.OpText, false, []byte("{")))
	l.expectFailure("UpdateTooSlow", ws.StatusPolicyViolation)
}

func TestAStreamWithFewMessagesIsPinged(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Ping = 500 * time.Millisecond })
	l := w.followFirst(t)
	for range 200 {
		w.emit(t, w.accounts[0].AccountFrame(1, true, ""))
		if l.frame().Header.OpCode == ws.OpPing {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
	t.Fatal("no ping came")
}

func TestAStreamGoesOnAfterABurstThoughItsConsumerKeepsSending(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Patience.Stall = 15 * time.Second })
	l := w.followFirst(t)
	for range 8 {
		l.sendRead(w.wantBoth(10_000))
	}
	go func() {
		for wait.Sleep(t.Context(), 100*time.Millisecond) {
			_ = ws.WriteFrame(l.conn, ws.MaskFrame(ws.NewPongFrame(nil)))
		}
	}()
	w.postBoth(t)
	l.expect(w.records(t, 1), nil)
}
