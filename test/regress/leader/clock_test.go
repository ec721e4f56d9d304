//go:build regress

package leader

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// W6. It is the rest of the world that is shifted here, which the node cannot tell from its own clock being wrong.
func TestALoneNodeWithAWrongClockGoesByTheDirectorys(t *testing.T) {
	for name, shift := range map[string]time.Duration{"slow": 10 * time.Minute, "fast": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			truth := func() time.Time { return time.Now().Add(shift) }
			directory, host := harness.NewDirectory(t), harness.NewHost(t)
			var up atomic.Bool
			relay := harness.StartRelay(t, shifted(t, directory.URL, truth, &up), 1)[0]
			up.Store(true) // as after a power cut, the network comes after the relay

			honest, early := atptest.NewAccount("honest"), atptest.NewAccount("early")
			honest.Now, early.Now = truth, func() time.Time { return truth().Add(30 * time.Minute) }
			hostURL := strings.Replace(shifted(t, host.URL, truth, &up), "127.0.0.1", "localhost", 1)
			directory.Publish(honest.DID, honest.Document(hostURL))
			directory.Publish(early.DID, early.Document(hostURL))
			require.NoError(t, relay.RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
			host.Send(t, early.Post().Frame(1), nil)
			sent := host.Send(t, honest.Post().Frame(2), nil)
			relay.AwaitCursor(t, hostURL, 2)

			history := harness.Subscribe(t, relay.URL, 0).AwaitHead(t, honest.DID, sent.Head.CID)
			require.Empty(t, history.Of(early.DID))
			date, err := dateOf(t, relay, sent.Rev, harness.Patience)
			require.NoError(t, err)
			require.WithinDuration(t, truth(), date, 2*time.Minute)
			harness.Await(t, func() error {
				var health struct{ Warning, Message string }
				err := harness.Call(t, relay.URL, "", "_health", nil, &health)
				if err == nil && !strings.Contains(health.Warning+health.Message, "clock is wrong") {
					err = fmt.Errorf("health says %+v", health)
				}
				return err
			})
		})
	}
}

// D1.
func TestAWrongClockThatAllNodesShareDatesNothing(t *testing.T) {
	for name, shift := range map[string]time.Duration{"slow": 10 * time.Minute, "fast": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			truth := func() time.Time { return time.Now().Add(shift) }
			directory, host, alice := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("alice")
			var directoryUp, hostUp atomic.Bool
			directoryUp.Store(true)
			hostUp.Store(true)
			alice.Now = truth
			hostURL := strings.Replace(shifted(t, host.URL, truth, &hostUp), "127.0.0.1", "localhost", 1)
			directory.Publish(alice.DID, alice.Document(hostURL))
			const flow = "--directory-outage=flow"
			nodes := harness.StartRelay(t, shifted(t, directory.URL, truth, &directoryUp), 3, flow)
			require.NoError(t, nodes[0].RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
			var seq int64
			requireRightDate := func(n *harness.Node, when string) {
				seq++
				before, sent := truth(), host.Send(t, alice.Post().Frame(seq), nil)
				var date time.Time
				// A node may refuse or close its consumers during a fault, so each try has a connection of its own.
				harness.Await(t, func() (err error) { date, err = dateOf(t, n, sent.Rev, 5*time.Second); return err })
				require.WithinRange(t, date, before.Add(-2*time.Second), truth().Add(2*time.Second), when)
			}
			requireRightDate(nodes[0], "at first")

			cluster, err := nodes[0].Cluster(t.Context())
			require.NoError(t, err)
			leader := slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ClusterAddr == cluster.Leader })
			directoryUp.Store(false)
			nodes[leader].Kill()
			requireRightDate(nodes[(leader+1)%3], "after a failover in an outage")

			nodes[leader].Start(t, flow)
			harness.AwaitHealth(t, nodes...)
			for _, n := range nodes {
				n.Kill()
			}
			for _, n := range nodes {
				n.Start(t, flow)
			}
			awaitElected(t, nodes...)
			directoryUp.Store(true)
			requireRightDate(nodes[0], "after a restart in it")
		})
	}
}

// M12. A machine that is paused stops both its clocks, so to the node it is the world that leaps.
func TestANodeThatWasPausedWithItsClocksLosesNoCommit(t *testing.T) {
	t.Parallel()
	var lost atomic.Int64
	truth := func() time.Time { return time.Now().Add(time.Duration(lost.Load())) }
	directory, host, alice := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("alice")
	alice.Now = truth
	var up atomic.Bool
	up.Store(true)
	hostURL := strings.Replace(shifted(t, host.URL, truth, &up), "127.0.0.1", "localhost", 1)
	directory.Publish(alice.DID, alice.Document(hostURL))
	relay := harness.StartRelay(t, shifted(t, directory.URL, truth, &up), 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
	host.Send(t, alice.Post().Frame(1), nil)
	relay.AwaitCursor(t, hostURL, 1)

	lost.Store(int64(10 * time.Minute))
	sent := host.Send(t, alice.Post().Frame(2), nil)
	relay.AwaitCursor(t, hostURL, 2)
	require.NotContains(t, relay.Output(), "event refused")
	require.NoError(t, harness.Subscribe(t, relay.URL, 0).AwaitHead(t, alice.DID, sent.Head.CID).Check())
}

// R133.
func TestADirectoryWhoseTimeLeapsLetsNoFutureRevThrough(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	var up atomic.Bool
	up.Store(true)
	directory, host := harness.NewDirectory(t), harness.NewHost(t)
	honest, early := atptest.NewAccount("honest"), atptest.NewAccount("early")
	early.Now = func() time.Time { return time.Now().Add(50 * time.Minute) }
	directory.Publish(honest.DID, honest.Document(host.URL))
	directory.Publish(early.DID, early.Document(host.URL))
	relay := harness.StartRelay(t, shifted(t, directory.URL, func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }, &up), 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	host.Send(t, honest.Post().Frame(1), nil)
	relay.AwaitCursor(t, host.Name, 1)

	ahead.Store(int64(time.Hour))
	host.Send(t, early.Post().Frame(2), nil)
	sent := host.Send(t, honest.Post().Frame(3), nil)
	relay.AwaitCursor(t, host.Name, 3)
	require.Empty(t, harness.Subscribe(t, relay.URL, 0).AwaitHead(t, honest.DID, sent.Head.CID).Of(early.DID))
}

// N93.
func TestADirectoryWithAWrongClockIsOutvoted(t *testing.T) {
	t.Parallel()
	directory, host, alice := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("alice")
	directory.Publish(alice.DID, alice.Document(host.URL))
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	var up atomic.Bool
	up.Store(true)
	for i, shift := range []time.Duration{-10 * time.Minute, 24 * time.Hour} {
		relay.Stop(t)
		relay.Directory = shifted(t, directory.URL, func() time.Time { return time.Now().Add(shift) }, &up)
		relay.Start(t)
		harness.AwaitHealth(t, relay)
		sent := host.Send(t, alice.Post().Frame(int64(i+1)), nil)
		history := harness.Subscribe(t, relay.URL, 0).AwaitHead(t, alice.DID, sent.Head.CID)
		require.Less(t, history.Last().Seq, time.Since(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)).Microseconds())
	}
}

// G13.
func TestALeaderThatIsNotToldTheTimeLearnsItFromAVoterThatIs(t *testing.T) {
	w := newWorld(t, alike(3))
	up := make([]atomic.Bool, len(w.nodes))
	var nodes []*harness.Node
	for i, n := range w.nodes {
		n.Kill()
		n.Directory, nodes = shifted(t, w.directory.URL, time.Now, &up[i]), append(nodes, n.Node)
	}
	w.start(w.nodes...)
	elected := awaitElected(t, nodes...)
	for i := range up {
		up[i].Store(i != elected)
	}
	w.awaitHealth(w.nodes[(elected+1)%3])
}

// awaitElected returns the index of the node that would lead, and waits for the time.
func awaitElected(t *testing.T, nodes ...*harness.Node) (elected int) {
	harness.Await(t, func() error {
		if elected = slices.IndexFunc(nodes, func(n *harness.Node) bool {
			return strings.Contains(fmt.Sprint(n.Health(t.Context())), "is elected, but the time is not proved")
		}); elected < 0 {
			return errors.New("no node waits for the time")
		}
		return nil
	})
	return elected
}

// shifted serves a directory or a host with another clock, and cuts every connection until it is up.
func shifted(t *testing.T, server string, now func() time.Time, up *atomic.Bool) string {
	target, err := url.Parse(server)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", now().UTC().Format(http.TimeFormat))
		return nil
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

// dateOf reads the records feed up to the commit with a rev.
func dateOf(t *testing.T, relay *harness.Node, rev string, patience time.Duration) (time.Time, error) {
	stream, hangUp, err := dial(t, relay, "/subscribe?cursor=0", patience)
	if err != nil {
		return time.Time{}, err
	}
	defer hangUp()
	for {
		message, err := wsutil.ReadServerText(stream)
		if err != nil {
			return time.Time{}, err
		}
		var event struct {
			Commit struct{ Rev string }
			Micros int64 `json:"time_us"`
		}
		require.NoError(t, json.Unmarshal(message, &event))
		if event.Commit.Rev == rev {
			return time.UnixMicro(event.Micros), nil
		}
	}
}
