package edge

import (
	"bufio"
	"bytes"
	"compress/flate"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// testTimes dates the fake log's events a millisecond apart.
var testTimes = model.Dating{SpacedFrom: 1, Last: 1e6, End: 1.8e15, Spacing: 1000}

// world is an edge with both feeds, and accounts that write real commits.
type world struct {
	*testEdge
	accounts []*atptest.Account
	random   *rand.Rand
	written  int
}

func startWorld(tb testing.TB, adjust ...func(*setup)) *world {
	w := &world{testEdge: startLone(tb, append([]func(*setup){func(s *setup) { s.AlwaysDeflate = true }}, adjust...)...), random: rand.New(rand.NewPCG(3, 4))}
	w.log.mu.Lock()
	w.log.bounds.Dating = testTimes
	w.log.mu.Unlock()
	for i := range 6 {
		w.accounts = append(w.accounts, atptest.NewAccount(fmt.Sprint("account", i)))
	}
	return w
}

// bothFeeds serves the records feed at /subscribe.
func bothFeeds(e *Edge) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", e)
	mux.HandleFunc("/subscribe", e.ServeRecords)
	mux.HandleFunc("/v2", e.ServeRecordsV2)
	return mux
}

func payloadOf(tb testing.TB, frames ...[]byte) (payload model.Payload) {
	for _, frame := range frames {
		ev, err := event.Parse(frame)
		require.NoError(tb, err)
		payload = payload.Append(ev, time.Unix(0, 0))
	}
	return payload
}

func (w *world) emit(tb testing.TB, frames ...[]byte) {
	w.log.sequence(payloadOf(tb, frames...), 0, len(frames))
}

// commit writes records of about size bytes, in three collections.
func (w *world) commit(a *atptest.Account, ops, size int) []byte {
	var writes []atptest.Write
	for range ops {
		w.written++
		path := fmt.Sprint([]string{"test.feed.post/", "test.feed.like/", "test.graph.follow/"}[w.random.IntN(3)], w.written)
		writes = append(writes, atptest.Write{Path: path, Record: atptest.Record(fmt.Sprintf("%x", noise()[w.written:][:size/2]))})
	}
	return a.Commit(writes...).Frame(1)
}

// bustle sequences batches with every kind of event, and commits of every shape.
func (w *world) bustle(tb testing.TB, batches int) {
	for i := range batches {
		someone := func() *atptest.Account { return w.accounts[w.random.IntN(len(w.accounts))] }
		frames := [][]byte{w.commit(someone(), 1, 100), w.commit(someone(), i%4, 300)}
		switch i % 5 {
		case 0:
			frames = append(frames, someone().IdentityFrame(1, "name.test"), someone().AccountFrame(1, true, ""))
		case 1:
			frames = append(frames, w.commit(someone(), 40, 5000), w.commit(w.accounts[0], 1, 10), w.accounts[0].SyncFrame(1))
		case 2:
			frames = append(frames, w.commit(someone(), 3, 150_000))
		}
		w.emit(tb, frames...)
		if i%5 == 3 {
			w.log.order(model.OrderRecord{Inline: payloadOf(tb, w.commit(someone(), 2, 300)), Count: 1, Since: model.AsPlainSync})
		}
	}
}

// record is a message of the records feed.
type record struct {
	text        string
	DID         string
	Micros      int64 `json:"time_us"`
	Cursor      model.Seq
	Kind        string
	Commit      struct{ Collection string }
	Error, Info struct{ Name, Message string }
}

func parseRecord(tb testing.TB, text []byte) record {
	r := record{text: string(text)}
	require.NoError(tb, json.Unmarshal(text, &r))
	return r
}

// records returns the messages of the events above a seq.
func (w *world) records(tb testing.TB, after model.Seq) (all []record) {
	var e jetstream.Event
	for _, logged := range w.log.since(after) {
		count, err := e.Load(logged.frame(), logged.aside(), logged.seq)
		require.NoError(tb, err)
		for i := range count {
			all = append(all, parseRecord(tb, e.Append(nil, i, testTimes.Micros(logged.seq)+model.OpSpacing*int64(i))))
		}
	}
	return all
}

// listener is a consumer that undoes any compression, with the standard library's inflater.
type listener struct {
	*client
	agreed     string // the answer to its offer
	window     []byte
	wire, size int
}

// startsLive reports whether a stream begins with its first cursor.
func startsLive(target string) bool {
	return regexp.MustCompile("/subscribe|/v2|wantedDids=|shard=").MatchString(target) && !regexp.MustCompile("cursor=|fromTime=|kinds=|shard=0/1($|&)").MatchString(target)
}

// listen is open, and passes over the cursor that a live start is given.
func (w *world) listen(tb testing.TB, target, offer string) *listener {
	l := w.open(tb, target, offer)
	if startsLive(target) {
		l.expectStart()
	}
	return l
}

func (l *listener) expectStart() {
	require.Contains(l.tb, strings.ToLower(string(l.message())), "progress")
	l.wire, l.size = 0, 0
}

func (w *world) open(tb testing.TB, target, offer string) *listener {
	l := new(listener)
	dialer := ws.Dialer{Timeout: deadline, TLSConfig: &tls.Config{InsecureSkipVerify: true}}
	dialer.Extensions, _ = httphead.ParseOptions([]byte(offer), nil)
	conn, buffered, handshake, err := dialer.Dial(context.Background(), "ws"+strings.TrimPrefix(w.server.URL, "http")+target)
	require.NoError(tb, err)
	tb.Cleanup(func() { conn.Close() })
	if buffered == nil {
		buffered = bufio.NewReader(conn)
	}
	if len(handshake.Extensions) > 0 {
		l.agreed = handshake.Extensions[0].String()
	}
	l.client = &client{tb: tb, log: w.log, conn: conn, input: buffered}
	return l
}

var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxWindow(128<<10), zstd.WithDecoderDicts(jetstream.Dictionary))

func (l *listener) message() []byte {
	frame := l.frame()
	for frame.Header.OpCode == ws.OpPing {
		frame = l.frame()
	}
	require.True(l.tb, frame.Header.OpCode.IsData(), "%q", frame.Payload)
	payload := frame.Payload
	var err error
	if frame.Header.Rsv1() {
		require.NotEmpty(l.tb, l.agreed)
		stream := append(payload, "\x00\x00\xff\xff\x01\x00\x00\xff\xff"...)
		payload, err = io.ReadAll(flate.NewReaderDict(bytes.NewReader(stream), l.window))
		if !strings.Contains(l.agreed, "server_no_context_takeover") {
			l.window = append(l.window, payload...)
			l.window = l.window[max(0, len(l.window)-32<<10):]
		}
	} else if frame.Header.OpCode == ws.OpBinary && bytes.HasPrefix(payload, []byte("\x28\xb5\x2f\xfd")) {
		payload, err = zstdDecoder.DecodeAll(payload, nil)
	}
	require.NoError(l.tb, err)
	l.wire, l.size = l.wire+len(frame.Payload), l.size+len(payload)
	return payload
}

func (l *listener) record() record { return parseRecord(l.tb, l.message()) }

func (l *listener) expect(records []record, wanted func(record) bool) {
	l.tb.Helper()
	for _, want := range records {
		if wanted == nil || wanted(want) {
			got := string(l.message())
			require.True(l.tb, got == want.text, "wanted %.200s\ngot %.200s", want.text, got)
		}
	}
}

func (l *listener) expectFailure(name string, code ws.StatusCode) string {
	l.tb.Helper()
	got := l.record()
	require.Equal(l.tb, name, got.Error.Name, got.text)
	l.expectClose(l.frame(), code)
	return got.Error.Message
}

func update(options jetstream.Options) []byte {
	text, _ := json.Marshal(map[string]any{"type": "options_update", "payload": options})
	return text
}

func deflated(text []byte) ws.Frame {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed)
	_, _ = w.Write(text)
	_ = w.Flush()
	frame := ws.NewTextFrame(out.Bytes()[:out.Len()-4])
	frame.Header.Rsv = ws.Rsv(true, false, false)
	return frame
}

func manyDIDs(count int, more ...string) []string {
	dids := slices.Clone(more)
	for len(dids) < count {
		dids = append(dids, fmt.Sprintf("did:plc:%024x", rand.Uint64()))
	}
	return dids
}
