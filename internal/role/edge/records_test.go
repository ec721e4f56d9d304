package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/pace"
)

const (
	offerDeflate   = "permessage-deflate; client_max_window_bits"
	offerNoContext = "permessage-deflate; server_no_context_takeover"
)

func TestEveryFormAndFilterLiveAndInReplay(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		w := startWorld(t, transport, smallCache, func(s *setup) { s.PinnedBytes = 1 })
		did := w.accounts[0].DID
		filters := map[string]func(record) bool{
			"":                               nil,
			"&wantedCollections=test.feed.*": func(r record) bool { return r.Commit.Collection != "test.graph.follow" },
			"&maxMessageSizeBytes=2000":      func(r record) bool { return len(r.text) <= 2000 },
			"&shard=1/2":                     func(r record) bool { return model.ShardKey(r.DID)%2 == 1 },
			"&wantedCollections=test.feed.like&wantedDids=" + did: func(r record) bool {
				return r.DID == did && (r.Kind != "commit" || r.Commit.Collection == "test.feed.like")
			},
		}
		w.bustle(t, 5)
		wanted := map[*listener]func(record) bool{}
		for query, test := range filters {
			for _, offer := range []string{"", offerDeflate, offerNoContext} {
				wanted[w.listen(t, "/subscribe?cursor=0"+query, offer)] = test
			}
			wanted[w.listen(t, "/subscribe?cursor=0&compress=true"+query, offerDeflate)] = test
		}
		for after, round := model.Seq(0), 0; round < 3; round++ {
			records := w.records(t, after)
			for l, test := range wanted {
				l.expect(records, test)
			}
			after = w.log.head()
			w.bustle(t, 3)
		}
	})
}

func TestAConsumerResumesAtAnyRecord(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	for range 3 {
		w.emit(t, w.commit(w.accounts[0], 3, 100), w.commit(w.accounts[1], 0, 0), w.commit(w.accounts[2], 2, 100))
	}
	all := w.records(t, 0)
	for i, r := range all {
		require.True(t, i == 0 || r.Micros > all[i-1].Micros)
		w.listen(t, fmt.Sprint("/subscribe?cursor=", r.Micros), offerDeflate).expect(all[i:], nil)
		w.listen(t, fmt.Sprint("/subscribe?cursor=", r.Micros+1), offerDeflate).expect(all[i+1:], nil)
		w.listen(t, fmt.Sprint("/subscribe?cursor=", r.Cursor), offerDeflate).expect(w.records(t, r.Cursor-1), nil)
	}
	head := w.log.head()
	var live []*listener
	for _, cursor := range []any{"", head + 1, testTimes.End + 1e9} {
		live = append(live, w.listen(t, fmt.Sprint("/subscribe?cursor=", cursor), ""))
	}
	live[0].expectStart()
	live[2].expectStart()
	w.bustle(t, 1)
	for _, l := range live {
		l.expect(w.records(t, head), nil)
	}
}

func TestRecordCursorsOutsideTheLog(t *testing.T) {
	t.Parallel()
	for _, lenient := range []bool{false, true} {
		w := startWorld(t, func(s *setup) { s.ContinueExpired = lenient })
		for range 4 {
			w.emit(t, w.commit(w.accounts[0], 2, 100))
		}
		w.log.trim(2)
		w.listen(t, "/subscribe?cursor=6", "").expectFailure("FutureCursor", ws.StatusPolicyViolation)
		w.listen(t, "/subscribe?cursor=3", "").expect(w.records(t, 2), nil)
		for _, cursor := range []int64{0, 2, testTimes.Micros(2)} {
			l := w.listen(t, fmt.Sprint("/subscribe?compress=true&cursor=", cursor), "")
			if cursor != 0 && !lenient {
				l.expectFailure("OutdatedCursor", ws.StatusPolicyViolation)
				continue
			}
			require.Equal(t, "OutdatedCursor", l.record().Info.Name)
			l.expect(w.records(t, 2), nil)
		}
		if lenient {
			c := w.connect(t, "cursor=1", 2)
			c.expectNotice(c.frame(), event.Info, "OutdatedCursor")
			c.expectAll()
		}
	}
}

func TestARepeatedRefusalIsSlowedAndListed(t *testing.T) {
	t.Parallel()
	const delay = 100 * time.Millisecond
	e := startLone(t, func(s *setup) { s.RepeatDelay = delay })
	e.log.add(2, 10, 100)
	e.log.trim(10)
	e.connect(t, "cursor=3", 20).expectError("OutdatedCursor")
	require.Empty(t, e.Consumers())
	start := time.Now()
	for range 2 {
		e.connect(t, "cursor=3", 20).expectError("OutdatedCursor")
	}
	require.GreaterOrEqual(t, time.Since(start), 3*delay)
	listed := e.Consumers()
	require.Len(t, listed, 1)
	require.Equal(t, []any{"checker/1", int64(3), "refused 3 times with OutdatedCursor"}, []any{listed[0].UserAgent, listed[0].Cursor, listed[0].Problem})
}

func TestEachFormIsRenderedOnceAndOnlyIfWanted(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	var listeners []*listener
	for range 5 {
		listeners = append(listeners, w.listen(t, "/subscribe", offerDeflate), w.listen(t, "/subscribe", ""))
	}
	var frames [][]byte
	for i := range 30 {
		frames = append(frames, w.commit(w.accounts[i%6], 1, 20))
	}
	w.emit(t, frames...)
	for _, l := range listeners {
		l.expect(w.records(t, 0), nil)
	}
	for form, want := range map[string]int{"records": 30, "records+deflate": 30, "records+deflate-each": 0, "records+zstd": 0, "frames+deflate": 0} {
		require.EqualValues(t, want, testutil.ToFloat64(w.metrics.renders.WithLabelValues(form)), form)
	}
	require.Less(t, listeners[0].wire, listeners[0].size/2, "the messages of a block share their context")
}

func TestDeflatedFramesAndWantedDIDs(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		w := startWorld(t, transport, smallCache, func(s *setup) { s.PinnedBytes = 1 })
		w.bustle(t, 5)
		some := url.Values{"wantedDids": manyDIDs(10_000, w.accounts[0].DID, w.accounts[1].DID)}.Encode()
		all, each, few := w.listen(t, "/?compress=deflate&cursor=2", offerDeflate), w.listen(t, "/?compress=deflate&cursor=2", offerNoContext), w.listen(t, "/?cursor=2&"+some, offerDeflate)
		for after, round := model.Seq(2), 0; round < 3; round++ {
			for _, want := range w.log.since(after) {
				require.True(t, bytes.Equal(want.frame(), all.message()) && bytes.Equal(want.frame(), each.message()), "seq %d", want.seq)
				if want.ShardKey == model.ShardKey(w.accounts[0].DID) || want.ShardKey == model.ShardKey(w.accounts[1].DID) {
					require.True(t, bytes.Equal(want.frame(), few.message()), "seq %d", want.seq)
				}
			}
			after = w.log.head()
			w.bustle(t, 3)
		}
		require.Less(t, max(all.wire, each.wire), all.size*3/4)
	})
}

func TestByDefaultAConsumerWithAGoodLinkInflatesNothing(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.AlwaysDeflate = false })
	w.bustle(t, 2)
	for query, want := range map[string][2]bool{"": {true, false}, "&compress=deflate": {true, true}, "&compress=false": {false, false}} {
		l := w.listen(t, "/subscribe?cursor=0"+query, offerDeflate)
		l.expect(w.records(t, 0), nil)
		require.Equal(t, want, [2]bool{l.agreed != "", l.wire < l.size}, query)
	}
}

func TestOffersOfDeflate(t *testing.T) {
	t.Parallel()
	const plain = "permessage-deflate; client_no_context_takeover"
	for offer, want := range map[string]string{
		"": "", "x-webkit-deflate-frame": "", "permessage-deflate; unknown": "", "permessage-deflate; server_max_window_bits=12": "",
		offerDeflate: plain, offerNoContext: plain + "; server_no_context_takeover",
		"permessage-deflate; server_max_window_bits=10, permessage-deflate; server_max_window_bits=15": plain + "; server_max_window_bits=15",
	} {
		answer := http.Header{}
		admit.NegotiateDeflate(http.Header{"Sec-Websocket-Extensions": {offer}}, answer)
		require.Equal(t, want, answer.Get("Sec-WebSocket-Extensions"), offer)
	}
}

func TestHelloAndUpdates(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	l := w.listen(t, "/subscribe?requireHello=true", offerDeflate)
	w.bustle(t, 5)
	l.send(ws.NewTextFrame([]byte(`{"type":"other"}`)))
	l.send(ws.NewBinaryFrame([]byte("ignored")))
	after := model.Seq(0)
	for i, a := range w.accounts[:3] {
		text := update(jetstream.Options{WantedDIDs: manyDIDs(10_000-i, a.DID)})
		if i == 1 {
			l.send(deflated(text))
		} else {
			l.send(ws.NewFrame(ws.OpText, false, text[:100]))
			l.send(ws.NewFrame(ws.OpContinuation, true, text[100:]))
		}
		require.Eventually(t, func() bool {
			listed := w.Consumers()
			return len(listed) == 1 && listed[0].WantedDIDs == 10_000-i && (i == 0 || listed[0].LagEvents == 0)
		}, deadline, poll)
		w.bustle(t, 4)
		w.emit(t, w.commit(a, 1, 10))
		l.expect(w.records(t, after), func(r record) bool { return r.DID == a.DID })
		after = w.log.head()
	}
	l.send(ws.NewTextFrame([]byte(`{"type":"options_update","payload":{}}`)))
	require.Eventually(t, func() bool { return w.Consumers()[0].Form == "records+deflate" }, deadline, poll)
	w.bustle(t, 3)
	l.expect(w.records(t, after), nil)
}

func TestBadOptionsAreRefused(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.CacheBytes = 250 << 10 })
	for cause, c := range map[string]struct {
		frame ws.Frame
		name  string
		code  ws.StatusCode
	}{
		"not a JSON object":  {ws.NewTextFrame([]byte(`{"type":`)), "InvalidMessage", 1007},
		"malformed":          {ws.NewTextFrame([]byte(`{"type":"options_update","payload":{"wantedDids":"all"}}`)), "InvalidOptions", 1008},
		`has "alice.test"`:   {ws.NewTextFrame(update(jetstream.Options{WantedDIDs: []string{"alice.test"}})), "InvalidOptions", 1008},
		`has "app.bsky.f*"`:  {ws.NewTextFrame(update(jetstream.Options{WantedCollections: []string{"app.bsky.f*"}})), "InvalidOptions", 1008},
		"limit of 10000":     {ws.NewTextFrame(update(jetstream.Options{WantedDIDs: manyDIDs(10_001)})), "InvalidOptions", 1008},
		"its memory allows":  {ws.NewTextFrame(update(jetstream.Options{WantedDIDs: manyDIDs(10_000)})), "TooManyDids", 1008},
		"1 MiB":              {ws.NewTextFrame(make([]byte, 3<<20)), "MessageTooLarge", 1009},
		"limit of 1 MiB":     {deflated(make([]byte, 50<<20)), "MessageTooLarge", 1009},
		"cannot be inflated": {ws.Frame{Header: ws.Header{Fin: true, Rsv: 4, OpCode: ws.OpText, Length: 1}, Payload: []byte{0xff}}, "InvalidOptions", 1008},
	} {
		l := w.listen(t, "/subscribe?requireHello=true", offerDeflate)
		l.send(c.frame)
		require.Contains(t, l.expectFailure(c.name, c.code), cause)
	}
	var tooMany []string
	for i := range 101 {
		tooMany = append(tooMany, fmt.Sprint("wantedCollections=a.b.c", i))
	}
	for query, cause := range map[string]string{
		"cursor=-1": "cursor", "wantedDids=a,b": "one DID", "wantedCollections=post": "NSID", "cursor=1&cursor=2": "once",
		strings.Join(tooMany, "&"): "limit of 100",
	} {
		response := httptest.NewRecorder()
		w.ServeRecords(response, httptest.NewRequest(http.MethodGet, "/subscribe?"+query, nil))
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), cause)
	}
}

func TestAQuietFilterKeepsItsCursorAndCostsNoRendering(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Quiet = 30 * time.Millisecond })
	const query = "?wantedDids=did:web:quiet.test"
	records, frames := w.listen(t, "/subscribe"+query, ""), w.listen(t, "/"+query, "")
	for range 4 {
		w.emit(t, w.commit(w.accounts[0], 2, 100))
	}
	var last record
	for last.Cursor < 4 {
		next := records.record()
		require.Equal(t, "progress", next.Kind)
		require.Greater(t, next.Micros, last.Micros)
		last = next
	}
	for !bytes.Equal(frames.message(), event.ProgressFrame(4)) {
		continue
	}
	require.Zero(t, testutil.ToFloat64(w.metrics.renders.WithLabelValues("records")))

	w.log.trim(3)
	resumed := w.listen(t, fmt.Sprint("/subscribe", query, "&cursor=", last.Micros), "")
	w.accounts[1].DID = "did:web:quiet.test"
	w.emit(t, w.accounts[1].IdentityFrame(1, "quiet.test"))
	resumed.expect(w.records(t, 4), nil)
}

func TestASlowConsumerOfRecordsIsToldSo(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Patience.Stall = 300 * time.Millisecond })
	l := w.listen(t, "/subscribe", "")
	payload := payloadOf(t, w.commit(w.accounts[0], 20, 5000))
	for range 700 {
		w.log.sequence(payload, 0, 1)
	}
	w.awaitStall(t, 1, pace.LateAfter) // only then is a cause given
	require.Equal(t, "limited by how fast it reads", w.Consumers()[0].Problem)
	for previous := int64(0); ; {
		r := l.record()
		if r.Kind == "error" {
			require.Equal(t, []any{"ConsumerTooSlow", previous}, []any{r.Error.Name, r.Micros})
			return
		}
		previous = r.Micros
	}
}
