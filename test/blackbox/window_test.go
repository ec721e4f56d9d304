package blackbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const quickRewrite = "DRIFTWOOD_REWRITE_AFTER=1s"

// startRelayWith is startRelay with variables, which unlike flags outlast a restart.
func (w *world) startRelayWith(nodeCount int, env ...string) []*harness.Node {
	nodes := make([]*harness.Node, nodeCount)
	for i := range nodes {
		nodes[i] = harness.NewNode(w.t, w.directory.URL)
		nodes[i].Env = append(nodes[i].Env, env...)
	}
	if nodeCount > 1 {
		harness.Link(nodes...)
	}
	for _, n := range nodes {
		n.Start(w.t)
	}
	if nodeCount > 1 {
		nodes[0].Do(w.t, "cluster", "init")
	}
	harness.AwaitHealth(w.t, nodes...)
	w.announce(nodes[0])
	return nodes
}

func archiveEnv(endpoint string) []string {
	return append(fakebucket.Env(endpoint), quickRewrite, "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay")
}

func awaitWindow(t *testing.T, n *harness.Node, met func(wire.Cluster) bool) wire.Cluster {
	t.Helper()
	return harness.AwaitCluster(t, n, met)
}

func allRewritten(c wire.Cluster) bool { return c.Window.Rewritten == c.Head }

func allArchived(c wire.Cluster) bool {
	return allRewritten(c) && c.Window.Archived == c.Window.Segments
}

func hasLost(c wire.Cluster) bool { return c.Window.Lost.Last > 0 }

func hasProblem(text string) func(wire.Cluster) bool {
	return func(c wire.Cluster) bool { return strings.Contains(strings.Join(c.Window.Problems, "\n"), text) }
}

// storesHold reports whether any file of the nodes' stores has some bytes.
func storesHold(t *testing.T, nodes []*harness.Node, wanted []byte) bool {
	for _, n := range nodes {
		files, err := filepath.Glob(filepath.Join(n.Data, "extents", "*.v*"))
		require.NoError(t, err)
		for _, file := range files {
			data, err := os.ReadFile(file)
			require.True(t, err == nil || errors.Is(err, fs.ErrNotExist), err)
			if bytes.Contains(data, wanted) {
				return true
			}
		}
	}
	return false
}

func awaitNotHeld(t *testing.T, nodes []*harness.Node, wanted []byte) {
	t.Helper()
	harness.Await(t, func() error {
		if storesHold(t, nodes, wanted) {
			return fmt.Errorf("a store still has %q", wanted)
		}
		return nil
	})
}

// link posts a record that links to a hash, and returns the hash. No compressor can hide it.
func (a *author) link(t *testing.T) []byte {
	hash := cid.Sum([]byte(a.DID))
	writes := a.NewPosts(1)
	writes[0].Record = slices.Concat([]byte("\xa1\x61x\xd8\x2a\x58\x25\x00"), []byte(cid.Prefix), hash[:])
	a.host.Send(t, a.Commit(writes...).Frame(a.host.Sent().Last().Seq+1), a.Export(0))
	return hash[:]
}

func TestSegmentsReplayTheSameAndRedactionErases(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(3, quickRewrite)
	culprit := w.authors[0]
	secret, innocent := culprit.link(t), w.authors[1].link(t)
	early := w.flow(nodes...)
	awaitWindow(t, nodes[0], allRewritten)
	awaitNotHeld(t, nodes, early.Last().Frame[len(early.Last().Frame)-100:]) // the extents are released
	require.True(t, storesHold(t, nodes, secret))
	restart(t, nodes...)
	harness.RequireReplay(t, early, nodes...)

	// The newest events are in extents and in the edges' rings, and the others in segments and their caches.
	before := w.flow(nodes...)
	_, err := nodes[0].Try(t, "accounts", "redact", culprit.DID)
	require.ErrorContains(t, err, "--yes")
	nodes[0].Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	after := requireRedacted(t, nodes[2], before, culprit.DID, 1)
	harness.RequireReplay(t, after, nodes...)

	restart(t, nodes...)
	harness.RequireReplay(t, after, nodes...)
	awaitWindow(t, nodes[0], func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.False(t, storesHold(t, nodes, secret))
	require.True(t, storesHold(t, nodes, innocent))
	harness.RequireReplay(t, after, nodes...)
}

// requireRedacted returns a replay in which an account's events, and no others, have become notices of its takedown.
// Its seqs jump only at the restarts.
func requireRedacted(t *testing.T, n *harness.Node, before harness.History, did string, restarts int) harness.History {
	t.Helper()
	after := harness.Subscribe(t, n.URL, 0).Await(t, "the replay and the takedown", func(h harness.History) bool { return len(h) > len(before) })
	require.NoError(t, after[len(before)-1:].Check())
	require.Equal(t, restarts, jumps(after))
	for i, e := range after {
		if i < len(before) && before[i].DID != did {
			require.Equal(t, before[i].Frame, e.Frame)
			continue
		}
		if i < len(before) {
			require.Equal(t, before[i].Seq, e.Seq)
		}
		require.Equal(t, harness.Content{Type: harness.Account, DID: did, Status: "takendown"}, e.Content)
	}
	return after
}

func TestArchiveThroughAnOutageAndARedaction(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	server.SetFault(fakebucket.Refuse(http.StatusForbidden, "AccessDenied"))
	w := newWorld(t)
	nodes := w.startRelayWith(1, archiveEnv(server.URL)...)
	culprit := w.authors[0]
	secret, innocent := culprit.link(t), w.authors[1].link(t)
	history := w.flow(nodes...)
	awaitWindow(t, nodes[0], func(c wire.Cluster) bool { return allRewritten(c) && hasProblem("AccessDenied")(c) })
	require.True(t, storesHold(t, nodes, secret), "segments wait on the stores")

	server.SetFault(nil)
	restart(t, nodes...)
	awaitWindow(t, nodes[0], allArchived)
	awaitNotHeld(t, nodes, secret)
	harness.RequireReplay(t, history, nodes...)
	require.True(t, server.Holds(t, secret))

	other := newWorld(t).startRelayWith(1, archiveEnv(server.URL)...)
	awaitWindow(t, other[0], hasProblem("belongs to cluster"))

	require.Contains(t, nodes[0].Do(t, "hosts", "redact", culprit.host.Name, "--yes"), "erased")
	require.False(t, server.Holds(t, secret) || storesHold(t, nodes, secret))
	awaitWindow(t, nodes[0], allArchived)
	require.True(t, server.Holds(t, innocent))
	requireRedacted(t, nodes[0], history, culprit.DID, 1)
}

func TestLostEventsStopRewritingUntilTheyAreGivenUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1)[0]
	lost := w.flow(n)
	_, err := n.Try(t, "cluster", "skip-lost", "--yes")
	require.ErrorContains(t, err, "no store reports")
	n.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "extents")))
	n.Env = append(n.Env, quickRewrite)
	n.Start(t)
	w.post()
	for _, a := range w.authors {
		n.AwaitCursor(t, a.host.URL, a.host.Sent().Last().Seq)
	}
	window := awaitWindow(t, n, hasLost).Window
	require.Zero(t, window.Segments)
	require.Equal(t, wire.Seqs{Last: lost.Last().Seq}, window.Lost)

	require.Contains(t, n.Do(t, "cluster", "skip-lost", "--yes"), window.Lost.String())
	awaitWindow(t, n, allRewritten)
	harness.AwaitHealth(t, n)
	harness.Subscribe(t, n.URL, 1).AwaitRefusal(t, fmt.Sprint("go on from cursor ", lost.Last().Seq))
	require.Regexp(t, `(?s)OutdatedCursor.*lost from every store.*commit`, n.Do(t, "tail", "--cursor", "0", "-n", "1"))
	harness.Subscribe(t, n.URL, lost.Last().Seq).Await(t, "the later events", func(h harness.History) bool { return len(h) == len(w.authors) })
}

func TestEventsAreNotGivenUpWhileAStoreThatHasThemIsAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	head := harness.NewNode(t, w.directory.URL)
	harness.Link(head)
	r := &splitRelay{world: w, head: head}
	r.startHead()
	head.Do(t, "cluster", "init")
	stores := r.addStores(2)
	w.announce(head)
	saved := w.flow(head)
	for _, n := range append(stores, head) {
		n.Kill()
	}
	head.Env = append(head.Env, quickRewrite)
	r.startHead()
	r.addStores(2)
	awaitWindow(t, head, hasProblem("cannot rewrite"))
	_, err := head.Try(t, "cluster", "skip-lost", "--yes")
	require.ErrorContains(t, err, "no store reports")

	stores[0].Start(t, storeFlags...)
	awaitWindow(t, head, allRewritten)
	harness.RequireReplay(t, saved, head)
}

func TestErasureWaitsForAnEdgeThatMayHaveRenderings(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, edge := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
	harness.Link(n, edge)
	n.Env = append(n.Env, quickRewrite)
	n.Start(t)
	edge.Start(t, "--roles", "edge")
	n.Do(t, "cluster", "init")
	harness.AwaitHealth(t, n)
	w.announce(n)
	w.flow(n, edge)
	edge.Stop(t)
	n.Do(t, "accounts", "redact", w.authors[0].DID, "--yes", "--no-wait")
	require.Zero(t, awaitWindow(t, n, func(c wire.Cluster) bool { return strings.Contains(c.Window.Erasing, "the edge") }).Window.Erased)
	edge.Start(t, "--roles", "edge")
	awaitWindow(t, n, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
}
