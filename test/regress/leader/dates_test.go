//go:build regress

package leader

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// spans are the times, by account and rev, from a host's send until a consumer has the commit at the latest.
type spans map[string]span

type span struct{ sent, received time.Time }

func (w *world) requireDatesWithin(all spans, early, late time.Duration) {
	stream, hangUp, err := dial(w.t, w.nodes[0].Node, "/subscribe?cursor=0", harness.Patience)
	require.NoError(w.t, err)
	defer hangUp()
	for len(all) > 0 {
		message, err := wsutil.ReadServerText(stream)
		require.NoError(w.t, err)
		var event struct {
			DID    string
			Commit struct{ Rev string }
			Micros int64 `json:"time_us"`
		}
		require.NoError(w.t, json.Unmarshal(message, &event))
		if s, sent := all[event.DID+event.Commit.Rev]; sent {
			delete(all, event.DID+event.Commit.Rev)
			require.WithinRange(w.t, time.UnixMicro(event.Micros), s.sent.Add(-early), s.received.Add(late))
		}
	}
}

// Pauses and slow links stand for overloaded cores.
func TestWithRightClocksNoPauseOrPartitionMisdatesAnEvent(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(3)
	random, all := rand.New(rand.NewPCG(harness.Seed(), 0)), spans{}
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	everyone := []string{w.nodes[0].addr, w.nodes[1].addr, w.nodes[2].addr, w.directory.URL}
	w.requireFlow(w.nodes[0])
	for range 12 {
		leader, _ := w.leader()
		if random.IntN(2) == 0 {
			w.cut(leader.addr, everyone...)
		}
		harness.SetOneWay(t, kernel.Link{Delay: upTo(3 * time.Second)}, everyone[random.IntN(4):][:1], everyone[:3])
		sent := map[string]time.Time{}
		for range 8 {
			resume := w.nodes[random.IntN(len(w.nodes))].Pause()
			now, e := time.Now(), w.authors[random.IntN(len(w.authors))].post(t)
			sent[e.DID+e.Rev] = now
			time.Sleep(upTo(3 * time.Second))
			resume()
			time.Sleep(upTo(time.Second))
		}
		w.mend()
		began, e := time.Now(), w.authors[0].post(t)
		sent[e.DID+e.Rev] = began
		w.requireFlowAfterRests(leader)
		for key, at := range sent {
			all[key] = span{at, time.Now()}
		}
		for _, n := range w.nodes {
			w.awaitAfterRest(n, func() error { return n.Health(t.Context()) })
		}
	}
	w.requireDatesWithin(all, 10*time.Millisecond, 10*time.Millisecond)
}

// awaitAfterRest is harness.Await, whose patience begins anew once if the node rests after a demotion. The manual allows that 5 minutes.
func (w *world) awaitAfterRest(n *node, met func() error) {
	w.t.Helper()
	rests := func() bool {
		return n.HealthIs(w.t.Context(), http.StatusServiceUnavailable, "the node is degraded") == nil
	}
	var reached bool
	harness.Await(w.t, func() error {
		err := met()
		if reached = err == nil; reached || rests() {
			return nil
		}
		return err
	})
	for end := time.Now().Add(5 * time.Minute); !reached && rests() && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		reached = met() == nil
	}
	if !reached {
		harness.Await(w.t, met)
	}
}

func (w *world) requireFlowAfterRests(n *node) {
	w.t.Helper()
	sent := w.postAll()
	var history harness.History
	w.awaitAfterRest(n, func() (err error) { history, err = w.readUpTo(n, sent...); return err })
	require.NoError(w.t, history.Check())
}

func TestAVotersLateAnswerDoesNotPutTheTimeBack(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	timeless := make([]atomic.Bool, len(w.nodes))
	for i, n := range w.nodes {
		n.Kill()
		n.Directory = behind(t, w.directory.URL, func(rw http.ResponseWriter, r *http.Request) {
			if timeless[i].Load() && r.Method == http.MethodHead {
				refusing(rw, r)
			}
		})
	}
	w.start(w.nodes...)
	w.awaitHealth(w.nodes...)
	host, alice := harness.NewHost(t), atptest.NewAccount("alice")
	hostURL := behind(t, host.URL, dateless)
	w.directory.Publish(alice.DID, alice.Document(hostURL))
	require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))

	leader, followers := w.leader()
	for i, n := range w.nodes {
		timeless[i].Store(n != followers[0])
	}
	time.Sleep(70 * time.Second) // with a connection for the question
	harness.SetOneWay(t, kernel.Link{Delay: 4 * time.Second}, []string{followers[0].addr}, []string{leader.addr})
	all := spans{}
	for seq := range int64(12) {
		time.Sleep(10 * time.Second)
		began, sent := time.Now(), host.Send(t, alice.Post().Frame(seq+1), nil)
		harness.Await(t, func() error { _, err := w.readUpTo(followers[1], sent); return err })
		all[sent.DID+sent.Rev] = span{began, time.Now()}
	}
	w.mend()
	w.awaitHealth(w.nodes...)
	w.requireDatesWithin(all, 10*time.Millisecond, 10*time.Millisecond)
}
