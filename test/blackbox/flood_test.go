package blackbox

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// flood sends records of 200 KB that compress badly.
func (a *author) flood(t *testing.T, records int) {
	for range records {
		noise := make([]byte, 100_000)
		_, _ = rand.Read(noise) // it never fails
		commit := a.Commit(atptest.Write{Path: "a.b.c/" + a.Head.Rev.String(), Record: atptest.Record(fmt.Sprintf("%x", noise))})
		a.host.Send(t, commit.Frame(a.host.Sent().Last().Seq+1), nil)
	}
}

func TestAFloodGetsItsShareAndRedactionFreesAFullDisk(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		const disk = 10_000_000
		w := newWorld(t)
		nodes := w.startRelayWith(nodeCount, fmt.Sprint("DRIFTWOOD_MAX_DISK=", disk))
		n := nodes[0]
		w.flow(nodes...)
		culprit := w.authors[0]
		w.authors = w.authors[1:]
		culprit.flood(t, disk/200_000)
		awaitCommand(t, n, culprit.host.Name, "hosts", "list", "--status=throttled")
		awaitText(t, "These use the most of theirs", publicAnswer(t, n, "_health"))
		n.Do(t, "hosts", "ban", culprit.host.Name)
		before := w.flow(nodes...)
		stored := awaitWindow(t, n, func(wire.Cluster) bool { return true }).Nodes[0].Stored
		require.InDelta(t, disk/5, stored, disk/10)

		// No flood can fill the disk, so it is made to shrink.
		for _, node := range nodes {
			node.Kill()
			node.Env = append(node.Env, fmt.Sprint("DRIFTWOOD_MAX_DISK=", stored*9/8), quickRewrite)
		}
		for _, node := range nodes {
			node.Start(t)
		}
		for _, node := range nodes {
			awaitText(t, "the disk is full", publicAnswer(t, node, "_health"))
		}
		n.Do(t, "hosts", "redact", culprit.host.Name, "--yes")
		awaitWindow(t, n, func(c wire.Cluster) bool {
			return !slices.ContainsFunc(c.Nodes, func(node wire.Node) bool { return node.Stored > stored/10 })
		})
		after := w.flow(nodes...)
		require.Len(t, after.Of(culprit.DID, harness.Account), len(before.Of(culprit.DID))+1)
		require.Empty(t, after.Of(culprit.DID, harness.Commit))
	})
}

func TestAFloodGetsNoSecondShareWhenItsReaderStalls(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	const disk = 10_000_000
	w := newWorld(t)
	nodes := w.startRelayWith(3, fmt.Sprint("DRIFTWOOD_MAX_DISK=", disk))
	w.flow(nodes...)
	culprit := w.authors[0]
	w.authors = w.authors[1:]
	reader := readerOf(t, culprit.host, nodes)
	other := model.Without(nodes, reader)[0]
	feed := harness.Subscribe(t, other.URL, 0)
	culprit.flood(t, disk/200_000)
	feed.Await(t, "most of the share", func(h harness.History) bool { return len(h.Of(culprit.DID)) > disk/5/200_000 })
	resume := reader.Pause()
	time.Sleep(2 * time.Second)
	resume()
	time.Sleep(5 * time.Second)
	require.NotSame(t, reader, readerOf(t, culprit.host, nodes))
	w.flow(nodes...)
	require.InDelta(t, disk/5, awaitWindow(t, other, func(wire.Cluster) bool { return true }).Nodes[0].Stored, disk/10)
}

func readerOf(t *testing.T, host *harness.Host, nodes []*harness.Node) *harness.Node {
	var found []wire.Host
	require.NoError(t, json.Unmarshal([]byte(nodes[0].Do(t, "hosts", "list", "--search", host.Name, "--json")), &found))
	return nodes[slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ClusterAddr == found[0].Node })]
}
