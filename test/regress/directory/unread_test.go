//go:build regress

package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// foundWithNoAuditLog has a host send the first commit of an account that lives at a silent one, and reports whether a #sync follows.
func foundWithNoAuditLog(t *testing.T, then func(w *world, arrive func())) bool {
	return foundAmong(t, 1, then)
}

func foundAmong(t *testing.T, nodes int, then func(w *world, arrive func())) bool {
	return newWorld(t, nodes).finds(then)
}

func (w *world) finds(then func(w *world, arrive func())) bool {
	t, a, mark := w.t, atptest.NewAccount("moved"), atptest.NewAccount("first")
	w.noAudits.Store(true)
	passed := w.post(mark, w.home).Seq
	time.Sleep(10 * time.Second)
	w.publish(a, w.other)
	w.publish(a, w.home)
	time.Sleep(time.Second)
	w.post(a, w.other)
	then(w, func() { w.home.Send(t, a.SyncFrame(passed), a.Export(0)) }) // so only its calls show it
	time.Sleep(3 * time.Minute)
	got := harness.Follow(t, w.nodes[0].URL, 0).AwaitHead(t, mark.DID, w.post(mark, w.home).Head.CID)
	return len(got.Of(a.DID, harness.Sync)) == 1
}

// AC3.
func TestAnAccountThatMovedToASilentHostIsFoundWithNoAuditLog(t *testing.T) {
	require.True(t, foundWithNoAuditLog(t, func(_ *world, arrive func()) { arrive() }))
}

func TestAnUnprovenCommitCountsUnderNoHostUntilThatHasTheAccount(t *testing.T) {
	require.True(t, foundWithNoAuditLog(t, func(w *world, arrive func()) {
		for range 30 {
			time.Sleep(time.Second)
			response, err := http.Get(w.nodes[0].URL + "/xrpc/com.atproto.sync.getHostStatus?hostname=" + w.home.Name)
			require.NoError(t, err)
			var host struct{ AccountCount int }
			require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&host), response.Body.Close()))
			require.Equal(t, 1, host.AccountCount)
		}
		arrive()
	}))
}

func TestAnUnprovenCommitOutlastsARestart(t *testing.T) {
	require.True(t, foundWithNoAuditLog(t, func(w *world, arrive func()) {
		time.Sleep(30 * time.Second)
		w.nodes[0].Kill()
		w.nodes[0].Start(t)
		w.nodes[0].AwaitEdge(t)
		time.Sleep(10 * time.Second)
		arrive()
	}))
}

// AC6.
func TestAnUnprovenCommitOutlastsALongSilenceOfTheNamedHost(t *testing.T) {
	require.True(t, foundWithNoAuditLog(t, func(_ *world, arrive func()) {
		time.Sleep(2 * time.Hour)
		arrive()
		time.Sleep(10 * time.Minute)
	}))
}

// AC6. A new reader would refuse the commit again, so the one that has stays up.
func TestAnUnprovenCommitOutlastsItsLeader(t *testing.T) {
	type status struct{ Leader string }
	type host struct{ Hostname, Node string }
	require.True(t, foundAmong(t, 3, func(w *world, arrive func()) {
		for wasReader := true; wasReader; {
			time.Sleep(30 * time.Second)
			var hosts []host
			require.NoError(t, json.Unmarshal([]byte(w.nodes[0].Do(t, "hosts", "list", "--json")), &hosts))
			leader := harness.AwaitCluster(t, w.nodes[0], func(s status) bool { return s.Leader != "" }).Leader
			wasReader = slices.Contains(hosts, host{w.other.Name, leader})
			n := w.nodes[slices.IndexFunc(w.nodes, func(n *harness.Node) bool { return n.ClusterAddr == leader })]
			n.Kill()
			time.Sleep(10 * time.Second)
			n.Start(t)
			harness.AwaitHealth(t, w.nodes...)
		}
		arrive()
	}))
}

func TestAnAccountThatMovedToASilentHostIsFoundThoughItsCommitCannotBeSetAside(t *testing.T) {
	w := newWorld(t, 1)
	for i := range triage.AsidePerHost {
		w.post(atptest.NewAccount(fmt.Sprint("unknown", i)), w.other)
	}
	time.Sleep(time.Minute)
	require.True(t, w.finds(func(_ *world, arrive func()) { arrive() }))
}
