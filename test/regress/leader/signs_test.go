//go:build regress

package leader

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func newZones(t *testing.T) *world {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	for i, n := range w.nodes {
		n.Stop(t)
		n.flags = append(n.flags, "--zone", fmt.Sprint("z", i))
		w.start(n)
		w.awaitHealth(w.nodes...)
	}
	time.Sleep(30 * time.Second)
	return w
}

func (w *world) risksOfLosing(n *node) string {
	return strings.Join(w.status(n).Zones[slices.Index(w.nodes, n)].Risks, "; ")
}

// raft/02.
func TestAZoneIsNeededWhileTheOthersDoNotReachEachOther(t *testing.T) {
	w := newZones(t)
	leader, others := w.leader()
	w.cut(others[0].addr, others[1].addr)
	time.Sleep(5 * time.Second)
	require.Contains(t, w.risksOfLosing(leader), "do not reach each other")
	w.mend()
	time.Sleep(30 * time.Second)
	require.Empty(t, w.risksOfLosing(leader))
}

// core/13.
func TestAZoneIsNeededWhileItAloneReachesTheDirectory(t *testing.T) {
	w := newZones(t)
	leader, others := w.leader()
	w.cut(w.directory.URL, addrs(others...)...)
	time.Sleep(30 * time.Second)
	require.Contains(t, w.risksOfLosing(leader), "reaches the directory")
	w.mend()
	time.Sleep(time.Minute)
	require.Empty(t, w.risksOfLosing(leader))
}

// raft/05.
func TestTheStatusShowsAVoterThatHasNoStateYet(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	leader, others := w.leader()
	emptied := others[0]
	emptied.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(emptied.Data, "sequencer")))
	emptied.Machine(t).SetDisk(kernel.Disk{SyncTime: 100 * time.Millisecond})
	w.start(emptied)
	for !slices.ContainsFunc(w.status(leader).Nodes, func(m admin.Member) bool { return m.Addr == emptied.addr && len(m.Conditions) == 0 }) {
		time.Sleep(5 * time.Millisecond)
	}
	require.Contains(t, emptied.Output(), "the sequencer has recovered")
}

func statusOf(t *testing.T, url string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	return answer.StatusCode
}

// requireHalt has a fault stop the feed, and every sign name one cause.
func (w *world) requireHalt(edge *node, cause string, fault func()) {
	t := w.t
	w.addAuthors(1)
	w.requireFlow(edge)
	require.Equal(t, http.StatusOK, statusOf(t, edge.URL+"/readyz?exclude=feed"))
	stream, hangUp, err := dial(t, edge.Node, "/xrpc/com.atproto.sync.subscribeRepos", 2*time.Minute)
	require.NoError(t, err)
	defer hangUp()
	fault()
	w.authors[0].post(t)
	for frame := ""; !strings.Contains(frame, "FeedHalted") || !strings.Contains(frame, cause); {
		read, err := wsutil.ReadServerBinary(stream)
		require.NoError(t, err)
		frame = string(read)
	}
	require.Equal(t, http.StatusServiceUnavailable, statusOf(t, edge.URL+"/readyz"))
	require.Contains(t, edge.Do(t, "cluster", "status"), "Halted")
	require.Contains(t, edge.Do(t, "explain", w.authors[0].name()), cause)
}

// feeds/05.
func TestEverySignShowsThatNoNodeReadsTheHosts(t *testing.T) {
	w := newWorld(t, []string{"store,sequencer,edge", "ingest"})
	w.requireHalt(w.nodes[0], "no node reads the hosts", w.nodes[1].Kill)
}

// core/11.
func TestEverySignShowsThatNoStoreIsReached(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, []string{"sequencer,edge", "ingest", "store", "store"})
	w.requireHalt(w.nodes[0], "too few stores take the events", func() { w.cut(w.nodes[1].addr, addrs(w.nodes[2:]...)...) })
}

func TestEverySignShowsThatAllEventsWaitForLookups(t *testing.T) {
	w := newWorld(t, alike(1))
	w.requireHalt(w.nodes[0], "the directory does not answer", func() {
		for _, did := range []string{w.authors[0].DID, "did:plc:" + strings.Repeat("a", 24)} {
			w.directory.FailUntil(did, time.Now().Add(time.Hour))
		}
	})
}

func (w *world) requireReplaced(count int) {
	w.awaitHealth(w.nodes...)
	harness.AwaitCluster(w.t, w.nodes[0].Node, func(c wire.Cluster) bool { return len(c.Nodes) == count && c.UnderReplicated == 0 })
	w.awaitVoters(count)
}

// core/10.
func TestAFolderTakesItsPlaceBackFromItsStandIn(t *testing.T) {
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	n := w.nodes[2]
	for _, folder := range []string{t.TempDir(), n.Data} {
		w.requireFlow(n)
		n.Stop(t)
		n.Data = folder
		w.start(n)
		w.requireReplaced(3)
	}
	w.nodes[1].Stop(t)
	w.requireFlow(n)
}

// ops/09.
func TestAFolderThatAnEarlierReleaseOnlyCreatedReplacesALostNode(t *testing.T) {
	w := newWorld(t, alike(3))
	n := w.nodes[2]
	n.Kill()
	n.Data = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(n.Data, "node.json"), []byte(`{"format": 1, "node": "77", "cluster": "0", "clustered": true}`), 0o600))
	w.start(n)
	w.requireReplaced(3)
	n.Do(t, "accounts", "redact", atptest.NewAccount("culprit").DID, "--yes") // which would wait for the lost store
}

// raft/06.
func TestHealthNamesTheRemedyForAPowerCutThatCostsADisk(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	saved := w.requireFlow(w.nodes[0])
	w.cutAllPower()
	w.nodes[2].Data = t.TempDir()
	w.start(w.nodes...)
	time.Sleep(10 * time.Second)
	for _, n := range w.nodes[:2] {
		require.NoError(t, n.HealthIs(t.Context(), http.StatusServiceUnavailable, "skip-recovery"))
		n.Do(t, "cluster", "skip-recovery", "--yes")
	}
	w.requireReplaced(3)
	harness.RequireReplay(t, saved, w.nodes[2].Node)
}

// known/09.
func TestReplaysAreServedBeforeTheTimeIsProved(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, alike(count), "--rewrite-after", "5s")
			w.addAuthors(1)
			w.requireFlow(w.nodes[0])
			time.Sleep(30 * time.Second)
			saved := w.requireFlow(w.nodes[0])
			w.cutAllPower()
			for _, n := range w.nodes {
				w.cut(n.addr, w.directory.URL, w.authors[0].addr)
			}
			w.start(w.nodes...)
			time.Sleep(20 * time.Second)
			for _, n := range w.nodes {
				require.Equal(t, http.StatusOK, statusOf(t, n.URL+"/readyz?exclude=feed"))
				require.Equal(t, http.StatusServiceUnavailable, statusOf(t, n.URL+"/readyz"))
				require.Equal(t, http.StatusOK, statusOf(t, n.URL+"/xrpc/com.atproto.sync.getLatestCommit?did="+saved.Last().DID))
				harness.RequireReplay(t, saved, n.Node)
				require.NotContains(t, n.Output(), "the seq jumps")
			}
			waiting := harness.Subscribe(t, w.nodes[0].URL, saved.Last().Seq)
			w.mend()
			sent := w.authors[0].post(t)
			waiting.Await(t, "the next commit", func(h harness.History) bool { return h.Head(sent.DID) == sent.Head })
		})
	}
}

// t-core/05.
func TestALeaderIsElectedOverSlowLinks(t *testing.T) {
	for _, delay := range []time.Duration{160 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, alike(3))
			w.addAuthors(2)
			leader, others := w.leader()
			w.requireFlow(leader)
			harness.SetLinks(t, kernel.Link{Delay: delay}, addrs(others[0]), addrs(others[1]))
			time.Sleep(5 * time.Second)
			leader.Kill()
			began := time.Now()
			w.requireFlow(others[0])
			require.Less(t, time.Since(began), 30*time.Second)
		})
	}
}
