package ingest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestANodeIsStrandedOnlyIfNeitherDirectoryNorHostCanBeDialled(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	p.post(p.account("alice"), 1)
	p.assign()
	p.awaitCursor(0, 1)
	require.True(t, c.ingest.reachesStores(t.Context()))

	c.locked(func() { c.cut = true })
	over, cancel := context.WithCancel(t.Context())
	cancel()
	require.False(t, c.ingest.reachesStores(over))
	require.True(t, c.ingest.reachesOutside(t.Context()), "its host still answers")

	c.locked(func() { c.peers = []model.Node{{ID: 2, Addr: "peer", Roles: model.Ingest}} })
	require.NoError(t, p.server.Listener.Close())
	c.await("the node is stranded", c.ingest.Stranded)
	p.post(p.account("bob"), 1)
	c.await("traffic clears it", func() bool { return !c.ingest.Stranded() })
}
