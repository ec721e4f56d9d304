//go:build regress

package followers

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/test/harness"
)

// balancer passes each connection to the next of some nodes.
type balancer struct {
	harness.Node // only its URL

	mu      sync.Mutex
	targets []*harness.Node
	open    []net.Conn
}

func newBalancer(t *testing.T, targets ...*harness.Node) *balancer {
	listener, err := net.Listen("tcp", harness.FreeAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	b := &balancer{targets: targets}
	b.URL = "http://" + listener.Addr().String()
	carry := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			b.mu.Lock()
			target := b.targets[len(b.open)%len(b.targets)]
			b.open = append(b.open, caller)
			b.mu.Unlock()
			if callee, err := net.Dial("tcp", target.Listen); err != nil {
				caller.Close()
			} else {
				go carry(caller, callee)
				go carry(callee, caller)
			}
		}
	}()
	return b
}

func (b *balancer) lead(breaks bool, targets ...*harness.Node) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.targets = targets; breaks && len(b.open) > 0; b.open = b.open[1:] {
		b.open[0].Close()
	}
}

func TestFollowersOfTheBalancerThatHasThemReadOnlyTheOrigin(t *testing.T) {
	w := newWorld(t, 1)
	front := newBalancer(t, w.origin)
	followers := []*harness.Node{w.follow(&front.Node, "first"), w.follow(&front.Node, "second")}
	for i := range 10 {
		front.lead(true, followers[i%2], followers[1-i%2], w.origin)
		text, began := fmt.Sprint("number ", i), time.Now()
		taps := []*tap{w.tap(followers[0], records, ""), w.tap(followers[1], records, "")}
		w.write(w.alice, "test.often.post", text, 0)
		for j, f := range followers {
			taps[j].await(text)
			requireAnswer(t, f.URL+listRepos, http.StatusOK, "repos")
			require.Zero(t, w.metric(f, "driftwood_edge_children", ""))
		}
		require.Less(t, time.Since(began), time.Second)
	}
}

// They know the balancer by two names, and so cannot tell.
func TestFollowersThatHaveMadeALoopDropItsConnections(t *testing.T) {
	w := newWorld(t, 1)
	fronts := []*balancer{newBalancer(t, w.origin), newBalancer(t, w.origin)}
	followers := []*harness.Node{w.follow(&fronts[0].Node, "first"), w.follow(&fronts[1].Node, "second")}
	taps := []*tap{w.tap(followers[0], whole, ""), w.tap(followers[1], whole, "")}
	for i, front := range fronts {
		front.lead(true, followers[1-i])
	}
	w.write(w.alice, "test.often.post", "meanwhile", 0)
	for _, c := range taps {
		require.Empty(t, events(c.await("FeedHalted")))
	}
	for _, front := range fronts {
		front.lead(false, w.origin)
	}
	for _, c := range taps {
		c.await("meanwhile")
	}
	harness.AwaitHealth(t, followers...)
}

func TestAFollowerWhoseLiveFeedAloneComesFromALoopSaysSoAndLeavesIt(t *testing.T) {
	w := newWorld(t, 1)
	var live atomic.Pointer[harness.Node]
	live.Store(w.origin)
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.Header.Del(follow.FollowsHeader)
		if r.Out.URL.Scheme, r.Out.URL.Host = "http", w.origin.Listen; strings.HasSuffix(r.In.URL.Path, follow.Live.Name) {
			r.Out.URL.Host = live.Load().Listen
		}
	}})
	server.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	server.Start()
	t.Cleanup(server.Close)
	front := new(harness.Node)
	front.URL = server.URL
	f := w.follow(front, "partner")
	c := w.tap(f, whole, "")
	time.Sleep(time.Second)
	live.Store(f)
	server.CloseClientConnections()
	time.Sleep(time.Second)
	w.write(w.alice, "test.often.post", "meanwhile", 0)
	require.Empty(t, events(c.await("FeedHalted")))
	live.Store(w.origin)
	c.await("meanwhile")
}
