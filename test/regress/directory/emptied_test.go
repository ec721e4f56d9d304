//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The search for the place finds the start of an empty feed.
func TestTheFeedGoesOnSoonAfterTheDirectorysPagesWereEmpty(t *testing.T) {
	t.Parallel()
	d, other := newDirectory(t), atptest.NewAccount("other")
	w, a := &world{directory: d, t: t, home: harness.NewHost(t)}, atptest.NewAccount("author")
	const operations = 400_000 // of which the relay may read 1,550 a second
	for i := range operations {
		old := &atptest.Account{DID: fmt.Sprintf("did:web:%d.example", i), Key: other.Key}
		d.ops = append(d.ops, operation{Account: old, host: w.home, at: d.began.Add(time.Duration(i-operations) * time.Minute)})
	}
	d.publish(a, w.home)
	n := harness.NewNode(t, d.url)
	n.Env, w.nodes = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false"), []*harness.Node{n}
	n.Start(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "hosts", "add", w.home.Name)
	w.awaitHead(a, w.post(a, w.home))

	d.trails.Store(int64(100_000 * time.Hour))
	waiting := w.post(a, w.home)
	time.Sleep(15 * time.Second)
	d.trails.Store(0)
	w.awaitHead(a, waiting)
}

// The stream of the reference directory calls a cursor beyond its end future.
func TestAFormerHostIsNotRelayedWhileARestoredReplicaCatchesUp(t *testing.T) {
	for name, c := range map[string]struct{ saysFuture, newURL bool }{"no stream": {}, "a stream": {saysFuture: true}, "another URL": {newURL: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, a := newDirectory(t), atptest.NewAccount("mover")
			w := &world{directory: d, t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
			var backup atomic.Pointer[directory]
			replica := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				restored := backup.Load()
				cursor, _ := strconv.Atoi(r.FormValue("cursor"))
				switch {
				case restored == nil:
					d.ServeHTTP(out, r)
				case r.URL.Path != "/export/stream" || !c.saysFuture || cursor <= len(restored.ops):
					restored.ServeHTTP(out, r)
				default:
					if conn, _, _, err := ws.UpgradeHTTP(r, out); err == nil {
						_ = ws.WriteFrame(conn, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "FutureCursor")))
						conn.Close()
					}
				}
			}))
			t.Cleanup(replica.Close)
			d.publish(a.Fork(), w.other)
			saved := &directory{ops: slices.Clone(d.ops)}
			w.nodes = harness.StartRelay(t, replica.URL, 1)
			w.nodes[0].Do(t, "hosts", "add", w.home.Name, w.other.Name)
			sent := []harness.Event{w.post(a, w.other)}
			w.awaitHead(a, sent[0])
			left := a.Fork()
			d.publish(a, w.home)
			for range 3 {
				sent = append(sent, w.post(a, w.home))
				w.awaitHead(a, sent[len(sent)-1])
			}

			backup.Store(saved)
			if n := w.nodes[0]; c.newURL {
				other := httptest.NewServer(replica.Config.Handler)
				t.Cleanup(other.Close)
				n.Stop(t)
				n.Directory = other.URL
				n.Start(t)
			}
			for range 12 {
				w.post(left, w.other)
				time.Sleep(2 * time.Second)
				sent = append(sent, w.post(a, w.home))
			}
			for _, stray := range w.other.Sent()[1:] {
				var head struct{ CID string }
				require.NoError(t, harness.Call(t, w.nodes[0].URL, "", "com.atproto.sync.getLatestCommit?did="+a.DID, nil, &head))
				require.NotEqual(t, stray.Head.CID, head.CID, "the former host is relayed")
			}
			backup.Store(nil)
			w.requireCommits(a.DID, sent...)
		})
	}
}
