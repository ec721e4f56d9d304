//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// byTime serves the change feed with no seqs, as the reference directory does.
func (d *directory) byTime(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/export" {
		d.ServeHTTP(w, r)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	after, _ := time.Parse(time.RFC3339Nano, r.FormValue("after"))
	left, _ := strconv.Atoi(r.FormValue("count"))
	for i, op := range d.ops {
		if op.at = op.at.Truncate(time.Millisecond); op.at.After(after) && left > 0 {
			fmt.Fprintln(w, strings.Replace(op.line(0), `"seq":0`, fmt.Sprintf(`"cid":"op%d-%d"`, i, op.at.UnixMilli()), 1))
			left--
		}
	}
}

func TestAFormerHostIsNotRelayedWhileARestoredReplicaWithNoSeqsCatchesUp(t *testing.T) {
	for _, name := range []string{"running", "restarted"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, a := newDirectory(t), atptest.NewAccount("mover")
			w := &world{directory: d, t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
			var served atomic.Pointer[directory]
			served.Store(d)
			replica := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { served.Load().byTime(out, r) }))
			t.Cleanup(replica.Close)
			d.publish(a.Fork(), w.other)
			backup := &directory{ops: slices.Clone(d.ops)}
			n := harness.NewNode(t, replica.URL)
			n.Env, w.nodes = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false"), []*harness.Node{n}
			n.Start(t)
			harness.AwaitHealth(t, n)
			n.Do(t, "hosts", "add", w.home.Name, w.other.Name)
			sent := []harness.Event{w.post(a, w.other)}
			w.awaitHead(a, sent[0])
			left := a.Fork()
			d.publish(a, w.home)
			for range 3 {
				sent = append(sent, w.post(a, w.home))
				w.awaitHead(a, sent[len(sent)-1])
			}

			served.Store(backup)
			if name == "restarted" {
				n.Stop(t)
				n.Start(t)
			}
			for range 45 {
				w.post(left, w.other)
				time.Sleep(2 * time.Second)
				sent = append(sent, w.post(a, w.home))
			}
			served.Store(d)
			w.requireCommits(a.DID, sent...)
		})
	}
}

func TestALookupAtARestoredReplicaWithNoSeqsBringsNoFormerHostBack(t *testing.T) {
	t.Parallel()
	d, a, b := newDirectory(t), atptest.NewAccount("mover"), atptest.NewAccount("b")
	w := &world{directory: d, t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
	var served atomic.Pointer[directory]
	served.Store(d)
	replica := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { served.Load().byTime(out, r) }))
	t.Cleanup(replica.Close)
	d.ops = []operation{{Account: a.Fork(), host: w.other, at: d.began.Add(-9 * time.Hour)}, {Account: a.Fork(), host: w.home, at: d.began.Add(-3 * time.Hour), prev: "earlier"}}
	backup := &directory{ops: slices.Clone(d.ops[:1])}
	d.publish(b, w.home)
	n := harness.NewNode(t, replica.URL)
	n.Env, w.nodes = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false"), []*harness.Node{n}
	n.Start(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "hosts", "add", w.home.Name, w.other.Name)
	w.awaitHead(b, w.post(b, w.home))
	feed := harness.Follow(t, n.URL, 0)
	served.Store(backup)
	for range 10 {
		time.Sleep(2 * time.Second)
		w.post(a, w.other)
	}
	served.Store(d)
	for range 10 {
		time.Sleep(3 * time.Second)
		w.post(a, w.other)
	}
	time.Sleep(2 * time.Second)
	require.Empty(t, feed.History().Of(a.DID, harness.Commit), "the former host is relayed")
}
