package drive_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"driftwood.example/driftwood/internal/sim/frame"
	netframe "driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/pace"
)

type body = map[string]any

// fakeRelay renumbers its hosts' events and checks nothing, which is right for a healthy network.
type fakeRelay struct {
	// accept may change an event or, by returning false, drop it. serve may do the same for one consumer.
	accept func(event body) bool
	serve  func(request *http.Request, seq int) bool
	// refuse turns a consumer away.
	refuse func(request *http.Request) bool
	// healthy is asked for each health check.
	healthy func() bool

	mu  sync.Mutex
	log []fakeEvent
}

type fakeEvent struct {
	frame []byte
	did   uint64
}

// edge returns the URL of one more server of the relay's log.
func (f *fakeRelay) edge(t *testing.T) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/xrpc/_health", func(w http.ResponseWriter, _ *http.Request) {
		if f.healthy != nil && !f.healthy() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("/xrpc/com.atproto.sync.subscribeRepos", func(w http.ResponseWriter, r *http.Request) { f.subscribe(t.Context(), w, r) })
	mux.HandleFunc("POST /admin/pds/requestCrawl", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Hostname string }
		if _, password, _ := r.BasicAuth(); password != "secret" {
			w.WriteHeader(http.StatusUnauthorized)
		} else if json.NewDecoder(r.Body).Decode(&request) == nil {
			go f.crawl(t.Context(), request.Hostname)
		}
	})
	began := time.Now()
	mux.HandleFunc("/admin/metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %f\n", time.Since(began).Seconds())
		fmt.Fprint(w, "# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes 7e+06\n")
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func (f *fakeRelay) crawl(ctx context.Context, host string) {
	conn, early, _, err := ws.Dial(ctx, "ws://"+host+"/xrpc/com.atproto.sync.subscribeRepos?cursor=0")
	if err != nil {
		return
	}
	defer conn.Close()
	reader := wsutil.NewClientSideReader(conn)
	if early != nil {
		reader.Source = early
	}
	for {
		header, err := reader.NextFrame()
		if err != nil {
			return
		}
		var envelope, event body
		decoder := cbor.NewDecoder(reader)
		if header.OpCode != ws.OpBinary || decoder.Decode(&envelope) != nil || decoder.Decode(&event) != nil {
			return
		}
		f.add(envelope, event)
	}
}

func (f *fakeRelay) add(envelope, event body) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.accept != nil && !f.accept(event) {
		return
	}
	event["seq"] = len(f.log) + 1
	did, _ := event["did"].(string)
	repo, _ := event["repo"].(string)
	head, _ := cbor.Marshal(envelope)
	rest, _ := cbor.Marshal(event)
	f.log = append(f.log, fakeEvent{append(head, rest...), frame.HashDID([]byte(did + repo))})
}

func (f *fakeRelay) snapshot() []fakeEvent {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.log
}

func (f *fakeRelay) subscribe(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	if f.refuse != nil && f.refuse(r) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	next, err := strconv.Atoi(r.FormValue("cursor"))
	if err != nil {
		next = len(f.snapshot())
	}
	var shard frame.Shard
	_, _ = fmt.Sscanf(r.FormValue("shard"), "%d/%d", &shard.Index, &shard.Of)
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		return
	}
	defer conn.Close()
	if next > len(f.snapshot()) {
		_ = wsutil.WriteServerBinary(conn, netframe.Error("FutureCursor"))
		return
	}
	for pace.Sleep(ctx, 10*time.Millisecond) == nil && wsutil.WriteServerMessage(conn, ws.OpPong, nil) == nil {
		for log := f.snapshot(); next < len(log); next++ {
			if shard.Holds(log[next].did) && (f.serve == nil || f.serve(r, next+1)) {
				_ = wsutil.WriteServerBinary(conn, log[next].frame)
			}
		}
	}
}
