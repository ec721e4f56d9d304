package edge

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

func loopback(tb testing.TB) *rpc.Network {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	network, err := rpc.New(listener, listener.Addr().String(), "a secret for tests")
	require.NoError(tb, err)
	tb.Cleanup(network.Close)
	return network
}

// startTree starts edges, in the order of their places, that all know each other.
func startTree(tb testing.TB, count int, patience time.Duration, adjust ...func(*setup)) []*testEdge {
	leader := loopback(tb)
	log := newFakeLog(leader)
	patient := func(s *setup) { s.maxStuck, s.sourcePatience = deadline, patience }
	var edges []*testEdge
	for id := range model.NodeID(count) {
		network := loopback(tb)
		log.join(model.Node{ID: id + 1, Addr: network.Addr(), Roles: model.Edge})
		edges = append(edges, startEdge(tb, log, id+1, network, leader.Addr(), append([]func(*setup){patient}, adjust...)...))
	}
	for _, e := range edges {
		require.Eventually(tb, func() bool { return len(e.config.Control.View().Nodes) == count }, deadline, poll)
	}
	return edges
}

func (e *testEdge) follows(parent *testEdge) bool {
	return e.feed.Check(time.Now()).Source == tree.Source(parent.config.Net.Addr())
}

func TestDeepEdgesGetTheSameBytesThroughTheirParents(t *testing.T) {
	edges := startTree(t, 13, deadline)
	root, middle, leaf := edges[0], edges[3], edges[12]
	c := leaf.connect(t, "", 0)
	require.Eventually(t, func() bool { return root.children.Load() == 1 }, deadline, poll)
	require.True(t, leaf.follows(middle) && middle.follows(root))
	leaf.log.addUneven(100)
	c.expectAll()
	require.Equal(t, root.stores.reads.Load(), leaf.log.payloadReads.Load(), "only the root reads the stores")
}

func TestAChildIsSentOnlyTheShardsThatItsConsumersRead(t *testing.T) {
	t.Parallel()
	edges := startTree(t, 5, deadline)
	child := edges[3]
	quarter, third := child.connect(t, "shard=1/4", 0), child.connect(t, "shard=1/3", 0)
	quarter.shard, third.shard = model.Shard{Index: 1, Of: 4}, model.Shard{Index: 1, Of: 3}
	require.Eventually(t, func() bool { return child.follows(edges[0]) }, deadline, poll)
	child.log.add(20, 20, 1000)
	quarter.expectAll()
	require.Eventually(t, func() bool { return child.Newest() == child.log.head() }, deadline, poll)

	received, reader := 0, child.feed.Join(t.Context(), 0, model.Selection{Cover: model.Cover{quarter.shard}})
	defer reader.Close()
	for after := model.Seq(0); after < child.log.head(); {
		b, _ := reader.Get(render.Want{After: after})
		received, after = received+len(b.Events), b.Last
	}
	require.InDelta(t, 200, received, 100)
	require.Zero(t, child.stores.reads.Load())

	half, whole := child.connect(t, "cursor=7&shard=0/2", 7), child.connect(t, "cursor=0", 0)
	half.shard = model.Shard{Index: 0, Of: 2}
	for range 5 {
		child.log.addUneven(20)
		for _, c := range []*client{quarter, third, half, whole} {
			c.expectAll()
		}
	}
	require.Eventually(t, func() bool { // the live feed now serves them all
		reads := child.stores.reads.Load()
		child.log.add(1, 20, 100)
		whole.expectAll()
		return child.stores.reads.Load() == reads
	}, deadline, poll)
}

func TestAChildIsSentProofsOnlyWhileAReaderNeedsThem(t *testing.T) {
	t.Parallel()
	child := startTree(t, 13, deadline)[12]
	records := child.feed.Join(t.Context(), 0, model.Selection{Detail: model.WithoutProofs})
	defer records.Close()
	awaitDetail := func(want model.Detail) {
		require.Eventually(t, func() bool {
			child.log.add(1, 5, 100)
			b, _ := records.Get(render.Want{After: child.Newest() - 1})
			return b != nil && b.Detail == want
		}, deadline, poll)
	}
	awaitDetail(model.WithoutProofs)
	require.Zero(t, child.stores.reads.Load())

	whole := child.connect(t, "cursor=0", 0)
	awaitDetail(model.WithProofs)
	whole.expectAll()
}

func TestEdgesThatServeOneShardEachReadTheFeedOnceBetweenThem(t *testing.T) {
	t.Parallel()
	const shards = 8
	edges := startTree(t, 16, deadline)
	log := edges[0].log
	log.addUneven(100) // for history
	var clients []*client
	for i, e := range edges[len(edges)-shards:] {
		c := e.connect(t, fmt.Sprintf("cursor=0&shard=%d/%d", i, shards), 0)
		c.shard = model.Shard{Index: uint32(i), Of: shards}
		clients = append(clients, c)
	}
	for range 2 {
		for _, c := range clients {
			c.expectAll()
		}
		log.addUneven(100)
	}
	size := 0
	for _, ev := range log.since(0) {
		size += len(ev.frame())
	}
	require.Less(t, log.payloadBytes.Load(), int64(size)*3/2)
	for _, e := range edges[:len(edges)-shards] {
		require.False(t, e.feed.Check(time.Now()).Running, "an edge without consumers carries nothing")
	}
}

// parentFaults break a parent while the leader still lists it as up.
var parentFaults = map[string]func(parent *testEdge){
	"dies":                    func(parent *testEdge) { parent.config.Net.Close() },
	"stops":                   func(parent *testEdge) { parent.stop() },
	"answers but never moves": func(parent *testEdge) { parent.stores.broken.Store(true) },
	"hangs": func(parent *testEdge) {
		feed.PackedRelay.Handle(parent.config.Net, func(ctx context.Context, _ *rpc.Pipe[feed.PackedUpdate, feed.Request]) error {
			<-ctx.Done()
			return ctx.Err()
		})
	},
}

func TestTheTreeMendsWhenAParent(t *testing.T) {
	t.Parallel()
	for name, fault := range parentFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edges := startTree(t, 5, tree.Patience)
			parent, child := edges[0], edges[3]
			if name == "hangs" { // a handler cannot be replaced under a stream
				fault(parent)
			}
			c := child.connect(t, "", 0)
			child.log.add(3, 5, 100)
			c.expectAll()
			fault(parent)
			child.log.add(3, 5, 100)
			c.expectAll()
			require.Eventually(t, func() bool { // the parent may be the one to turn elsewhere
				return !child.follows(parent) || parent.follows(edges[1]) || parent.follows(edges[2])
			}, deadline, poll)
		})
	}
}

func TestARootThatCannotReadTheStoresFollowsAnother(t *testing.T) {
	t.Parallel()
	edges := startTree(t, 5, tree.Patience)
	root, peer := edges[0], edges[1]
	clients := []*client{root.connect(t, "", 0), peer.connect(t, "", 0)}
	root.stores.broken.Store(true)
	for range 3 {
		root.log.addUneven(30)
		for _, c := range clients {
			c.expectAll()
		}
	}

	root.stores.broken.Store(false)
	require.Eventually(t, func() bool {
		root.log.add(1, 5, 100)
		clients[0].expectAll()
		return peer.children.Load() == 0
	}, deadline, 50*time.Millisecond, "it returns to the stores once they keep up")
}
