//go:build regress

package leader

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
	"driftwood.example/driftwood/test/testkit"
)

func addrs(nodes ...*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.addr)
	}
	return all
}

// keepPosting gives the hosts a light load until the test ends.
func (w *world) keepPosting() {
	var posting sync.WaitGroup
	w.t.Cleanup(posting.Wait)
	for _, a := range w.authors {
		posting.Go(func() {
			for ; w.t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
				a.post(w.t)
			}
		})
	}
}

func (w *world) awaitCondition(asked, of *node, text string) {
	w.t.Helper()
	harness.Await(w.t, func() error {
		for _, member := range w.status(asked).Nodes {
			if member.Addr == of.addr && strings.Contains(strings.Join(member.Conditions, ","), text) {
				return nil
			}
		}
		return fmt.Errorf("%s has no condition %q", of.addr, text)
	})
}

// S3.
func TestAVoterThatWaitsInRecoverySaysSo(t *testing.T) {
	w := newWorld(t, alike(3))
	leader, followers := w.leader()
	followers[0].Kill()
	w.cut(followers[0].addr, followers[1].addr)
	w.start(followers[0])
	w.awaitCondition(leader, followers[0], "not voting")
	harness.Await(t, func() error {
		if err := followers[0].Health(t.Context()); err == nil || !strings.Contains(err.Error(), "restart no other voter") {
			return fmt.Errorf("its health is %s", fmt.Sprint(err))
		}
		return nil
	})
	w.mend()
	w.awaitHealth(w.nodes...)
}

// S4.
func TestALeaderThatHearsOnlyTheVotersGivesWay(t *testing.T) {
	const worker = "ingest,store,edge"
	w := newWorld(t, []string{"sequencer", "sequencer", "sequencer", worker, worker})
	w.addAuthors(2)
	w.requireFlow(w.nodes[3])
	leader, _ := w.leader()
	w.cut(leader.addr, addrs(w.nodes[3:]...)...)
	w.requireFlow(w.nodes[3])
}

// S4.
func TestHostsLeaveANodeWhoseBatchesCannotReachTheLeader(t *testing.T) {
	w := newWorld(t, alike(3))
	w.addAuthors(6)
	w.keepPosting()
	w.requireFlow(w.nodes[0])
	leader, followers := w.leader()
	harness.SetLinks(t, kernel.Link{Largest: 1200}, addrs(leader), addrs(followers[0]))
	for range 5 {
		w.requireFlow(followers[1])
	}
}

// Q11.
func TestHostsLeaveANodeThatCannotReachTheStores(t *testing.T) {
	w := newWorld(t, []string{"sequencer", "ingest,store,edge", "ingest", "store"})
	other, cutOff := w.nodes[1], w.nodes[2]
	w.addAuthors(6)
	w.keepPosting()
	w.requireFlow(other)
	w.cut(cutOff.addr, w.nodes[3].addr)
	w.awaitCondition(other, cutOff, "too few stores")
	w.requireFlow(other)
}

func TestHostsLeaveAWorkerThatIsCutOffFromTheOthers(t *testing.T) {
	const worker = "ingest,store,edge"
	w := newWorld(t, []string{"sequencer", "sequencer", "sequencer", worker, worker, worker})
	w.addAuthors(6)
	w.keepPosting()
	w.requireFlow(w.nodes[3])
	cutOff, others := w.nodes[5], w.nodes[3:5]
	w.cut(cutOff.addr, addrs(others...)...)
	w.awaitCondition(others[0], cutOff, "degraded")
	w.requireFlow(others[0])
}

// V2.
func TestHealthSaysThatNoReaderReachesEnoughStores(t *testing.T) {
	w := newWorld(t, []string{"sequencer", "ingest,store,edge", "store"})
	reader := w.nodes[1]
	w.addAuthors(2)
	w.keepPosting()
	w.requireFlow(reader)
	w.cut(reader.addr, w.nodes[2].addr)
	awaitMessage := func(n *node, status string) {
		harness.Await(t, func() error {
			var health struct{ Status, Message string }
			err := harness.Call(t, n.URL, "", "_health", nil, &health)
			if said := fmt.Sprint(health, err); !strings.Contains(said, status) || !strings.Contains(said, "too few stores take") {
				return fmt.Errorf("its health is %s", said)
			}
			return nil
		})
	}
	awaitMessage(reader, "503")
	awaitMessage(w.nodes[0], "warning")
	w.mend()
	w.awaitHealth(w.nodes...)
	w.requireFlow(reader)
}

// S4.
func TestAHostThatOneNodeCannotReachGoesToAnother(t *testing.T) {
	w := newWorld(t, alike(3))
	w.addAuthors(6)
	w.keepPosting()
	w.requireFlow(w.nodes[0])
	for _, a := range w.authors {
		w.cut(a.addr, w.nodes[1].addr)
	}
	w.requireFlow(w.nodes[0])
}

// S4. To a reader, hosts that answer no pings are like connections that die before their first pong.
func TestHostsLeaveANodeThatLostThemBeforeAnyPong(t *testing.T) {
	w := newWorld(t, alike(3))
	w.deafHosts = true
	w.addAuthors(6)
	w.keepPosting()
	w.requireFlow(w.nodes[0])
	callers := harness.Callers(t, w.authors[0].addr)
	reader := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return slices.Contains(callers, n.Machine(t)) })]
	for _, a := range w.authors {
		w.cut(a.addr, reader.addr)
	}
	w.requireFlow(w.nodes[0])
}

// S4.
func TestALeaderWhoseLookupsFailGivesWay(t *testing.T) {
	w := newWorld(t, alike(3))
	target, err := url.Parse(w.directory.URL)
	require.NoError(t, err)
	var refused atomic.Pointer[node]
	for _, n := range w.nodes {
		own := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if refused.Load() == n && strings.HasPrefix(r.URL.Path, "/did:") {
				http.Error(rw, "not for you", http.StatusServiceUnavailable)
				return
			}
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(rw, r)
		}))
		t.Cleanup(own.Close)
		n.Stop(t)
		n.Directory = own.URL
		w.start(n)
		w.awaitHealth(w.nodes...)
	}
	leader, _ := w.leader()
	refused.Store(leader)
	w.addAuthors(2)
	w.requireFlow(leader)
}

// The bug is open for five nodes that split three to two, after the two have long been without a third store, and have stored an event alone.
func TestTheLargerSideOfASplitGoesOn(t *testing.T) {
	const writer = "ingest,store,sequencer"
	w := newWorld(t, []string{"sequencer", "store,sequencer", "sequencer", writer, writer, "ingest,store,edge"})
	large, small, late := w.nodes[:3], w.nodes[3:5], w.nodes[5]
	w.addAuthors(1)
	w.requireFlow(late)
	late.Kill()
	for _, n := range small {
		w.cut(n.addr, large[1].addr)
	}
	w.nodes[0].AwaitCursor(t, w.authors[0].name(), w.authors[0].post(t).Seq)
	for _, n := range small {
		w.cut(n.addr, append(addrs(large...), late.addr)...)
	}
	w.start(late)
	sent := w.authors[0].post(t)
	w.nodes[0].AwaitCursor(t, w.authors[0].name(), sent.Seq)

	var broken error
	for until := time.Now().Add(10 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if _, broken = w.readUpTo(late, sent); broken == nil {
			break
		}
	}
	testkit.OpenBug(t, "five-node split", broken)
	w.mend()
	w.requireFlow(late)
}
