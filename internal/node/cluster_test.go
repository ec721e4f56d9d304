package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// open returns a node that answers its peers, but has not been run.
func open(t *testing.T) *Node {
	n, err := Open(Config{
		Data: t.TempDir(), Roles: model.Sequencer, Log: slog.New(slog.DiscardHandler), Listen: "127.0.0.1:0",
		ClusterListen: "127.0.0.1:0", Secrets: Secrets{ClusterSecret: "a secret for the tests"}, DirectoryURLs: []string{"http://127.0.0.1:1"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.close()) })
	return n
}

func TestClusterIsCreatedOnceAndJoinedByEmptyDisks(t *testing.T) {
	a, b := open(t), open(t)
	a.Join = []string{a.self.Addr, b.self.Addr}
	b.Join = a.Join
	_, err := a.Health()
	require.ErrorContains(t, err, "in no cluster yet")
	require.NoError(t, a.InitCluster(t.Context()))
	require.ErrorContains(t, b.InitCluster(t.Context()), "exists already")
	require.NoError(t, b.awaitCluster(t.Context()))
	require.Equal(t, a.dir.Record().Cluster, b.dir.Record().Cluster)
	require.Empty(t, b.dir.Record().Founders)
}

func TestOtherClustersAreKeptOut(t *testing.T) {
	a, b, newcomer := open(t), open(t), open(t)
	require.NoError(t, a.InitCluster(t.Context()))
	require.NoError(t, b.InitCluster(t.Context()))
	_, err := a.answerBeat(t.Context(), &control.Heartbeat{Cluster: b.dir.Record().Cluster, Node: b.self})
	require.ErrorContains(t, err, "another cluster")

	newcomer.Join = []string{a.self.Addr, b.self.Addr}
	require.ErrorContains(t, newcomer.InitCluster(t.Context()), "is in another cluster")
	require.Zero(t, newcomer.dir.Record().Cluster)
}
