package edge

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// sendRead returns once the edge has read a message, since it answers a ping only after that.
func (l *listener) sendRead(message []byte) {
	l.send(ws.NewTextFrame(message))
	l.send(ws.NewPingFrame(nil))
	require.Equal(l.tb, ws.OpPong, l.frame().Header.OpCode)
}

func TestANewFilterHoldsWhereverItsConsumerWaits(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*world) (end func()){
		"in a jump": func(w *world) func() {
			w.log.jump(1000)
			return func() {}
		},
		"for a store": func(w *world) func() {
			w.emit(t, w.commit(w.accounts[2], 1, 100), w.commit(w.accounts[1], 1, 100))
			w.stores.broken.Store(true)
			return func() { w.stores.broken.Store(false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t)
			first, second := w.accounts[0], w.accounts[1]
			w.emit(t, w.commit(first, 1, 100))
			end := wait(w)
			reads := w.log.orderReads.Load()
			l := w.listen(t, "/subscribe?cursor=2&wantedDids="+first.DID, "")
			require.Eventually(t, func() bool { return w.log.orderReads.Load() > reads+4 }, deadline, poll)
			l.sendRead(update(jetstream.Options{WantedDIDs: []string{second.DID}}))
			w.emit(t, w.commit(first, 1, 100), w.commit(second, 1, 100))
			end()
			l.expect(w.records(t, 1), func(r record) bool { return r.DID == second.DID })
		})
	}
}

func TestASilentStreamIsPingedWhateverItsConsumerDoes(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Ping = 50 * time.Millisecond })
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.log.jump(1000)
	for _, query := range []string{"/?cursor=1", "/subscribe?requireHello=true", fmt.Sprint("/v2?kinds=identity&cursor=", 1)} {
		l := w.listen(t, query, "")
		for range 3 {
			require.Equal(t, ws.OpPing, l.frame().Header.OpCode, query)
		}
	}
}

func TestAConsumerThatOwesItsHelloIsListedAndCanBeClosed(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	l := w.listen(t, "/subscribe?requireHello=true", "")
	require.Eventually(t, func() bool { return len(w.Consumers()) == 1 }, deadline, poll)
	require.Equal(t, 1, w.config.Gate.Disconnect(netip.MustParsePrefix("127.0.0.1/32"), 0))
	l.expectFailure("Disconnected", ws.StatusPolicyViolation)
}

func TestALateHelloDoesNotStartTheFeedInThePast(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	late := w.listen(t, "/subscribe?requireHello=true", "")
	w.log.add(4, 10, 100)
	w.log.trim(30)
	require.Eventually(t, func() bool { return w.streams.Trimmed.Load() == 30 }, deadline, poll)
	late.send(ws.NewTextFrame(update(jetstream.Options{})))
	late.expectFailure("ConsumerTooSlow", ws.StatusPolicyViolation)
	c := w.connect(t, "", 40)
	w.log.add(1, 1, 100)
	c.expectAll()
}

func TestAFeedWhosePositionHasExpiredGoesOnFromTheHead(t *testing.T) {
	t.Parallel()
	e := startLone(t, func(s *setup) { s.maxStuck = deadline })
	overtaken := e.connect(t, "", 40)
	e.stores.broken.Store(true)
	e.log.add(4, 10, 100)
	e.log.trim(30)
	e.stores.broken.Store(false)
	c := e.connect(t, "cursor=35", 35)
	overtaken.expectError("ConsumerTooSlow")
	e.log.add(1, 1, 100)
	c.expectAll()
}

func TestAQuietShardAloneOnItsEdgeIsToldItsProgress(t *testing.T) {
	t.Parallel()
	for _, feed := range []string{"/subscribe", "/"} {
		w := startWorld(t, func(s *setup) { s.Quiet = 30 * time.Millisecond })
		l := w.listen(t, fmt.Sprintf("%s?shard=%d/16", feed, (model.ShardKey(w.accounts[0].DID)+1)%16), "")
		w.emit(t, w.commit(w.accounts[0], 1, 100))
		want := map[string][]byte{"/subscribe": jetstream.Progress(1, testTimes.Micros(1)), "/": event.ProgressFrame(1)}
		require.Equal(t, string(want[feed]), string(l.message()))
	}
}

func TestAStalledMessageGivesWayToOneThatInflates(t *testing.T) {
	t.Parallel()
	w := startWorld(t, smallCache) // its inbox has one place
	stalled, l := w.listen(t, "/subscribe", ""), w.listen(t, "/subscribe", offerDeflate)
	stalled.send(ws.NewFrame(ws.OpText, false, make([]byte, 100_000)))
	stalled.send(ws.NewPingFrame(nil))
	require.Equal(t, ws.OpPong, stalled.frame().Header.OpCode)
	l.send(deflated(update(jetstream.Options{WantedDIDs: slices.Repeat([]string{w.accounts[0].DID}, 5000)})))
	l.send(ws.NewPingFrame(nil))
	require.Equal(t, ws.OpPong, l.frame().Header.OpCode)
	stalled.expectFailure("UpdateTooSlow", ws.StatusPolicyViolation)
}

func TestAConsumerInsideAJumpIsToldItsProgress(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Quiet = 300 * time.Millisecond })
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.log.jump(1000)
	require.Equal(t, "progress", w.listen(t, "/subscribe?cursor=0&wantedDids=did:web:quiet.test", "").record().Kind)
}
