package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWhatEndsTheWaitForAStoreAfterARestore(t *testing.T) {
	store := func(id model.NodeID, addr string) model.Node {
		return model.Node{ID: id, Addr: addr, Roles: model.Store}
	}
	join := func(id model.NodeID, addr string) Command { return Command{SetNodes: []model.Node{store(id, addr)}} }
	joinAs := func(n model.Node) Command { n.Roles = model.Store; return Command{SetNodes: []model.Node{n}} }
	remove := func(id model.NodeID) Command { return Command{RemoveNode: &RemoveNode{ID: id}} }
	for name, c := range map[string]struct {
		steps   []Command
		awaited []model.NodeID
	}{
		"another restore":                      {[]Command{{Disband: true, Awaited: []model.Node{store(11, "a")}}}, []model.NodeID{11, 12, 13}},
		"a stranger joins":                     {[]Command{join(20, "z")}, []model.NodeID{11, 12, 13}},
		"it returns":                           {[]Command{join(11, "a")}, []model.NodeID{12, 13}},
		"it returns at another's address":      {[]Command{join(11, "b")}, []model.NodeID{12, 13}},
		"it had replaced one since the backup": {[]Command{joinAs(model.Node{ID: 13, Addr: "b", Succeeds: 12})}, []model.NodeID{11}},
		"it had moved to another's address":    {[]Command{join(13, "b")}, []model.NodeID{11, 12}},
		"its successor comes and goes":         {[]Command{joinAs(model.Node{ID: 20, Addr: "a", Fresh: true}), remove(20)}, []model.NodeID{12, 13}},
		"it is removed":                        {[]Command{remove(12)}, []model.NodeID{11, 13}},
	} {
		r := newRig(t)
		r.must(remove(node))
		r.must(join(11, "a"))
		r.must(join(12, "b"))
		r.must(join(14, "c"))
		r.must(Command{RemoveNode: &RemoveNode{ID: 14, ForGood: true}})
		r.must(Command{Disband: true, Awaited: []model.Node{store(11, "a"), store(14, "c")}})
		r.must(Command{Disband: true, Awaited: []model.Node{store(13, "b")}})
		for _, step := range c.steps {
			r.must(step)
		}
		var awaited []model.NodeID
		for _, s := range r.Summary().View.Awaited {
			awaited = append(awaited, s.ID)
		}
		require.Equal(t, c.awaited, awaited, name)
	}
}

// Y31.
func TestAStoreIsStillAwaitedAfterARestoreWhenAnEdgeMovesToItsAddress(t *testing.T) {
	awaited := func(edgeReturnsAt string) bool {
		store, edge := model.Node{ID: 11, Addr: "a", Roles: model.Store}, model.Node{ID: 12, Addr: "b", Roles: model.Edge}
		r := newRig(t)
		r.must(Command{SetNodes: []model.Node{store, edge}})
		r.must(Command{Disband: true, Awaited: []model.Node{store}})
		edge.Addr = edgeReturnsAt
		r.must(Command{SetNodes: []model.Node{edge}})
		return r.Summary().View.Awaited.Has(store.ID)
	}
	require.True(t, awaited("b"))
	require.True(t, awaited("a"), "or no erasure waits for it")
}

func TestANewNodeLearnsWhomItSucceeds(t *testing.T) {
	r := newRig(t)
	succeeds := func(n model.Node) model.NodeID {
		r.must(Command{SetNodes: []model.Node{n}})
		n, _ = r.Summary().View.Node(n.ID)
		return n.Succeeds
	}
	require.Zero(t, succeeds(model.Node{ID: 11, Addr: "a", Roles: model.Store, Fresh: true}))
	require.EqualValues(t, 11, succeeds(model.Node{ID: 12, Addr: "a", Fresh: true}))
	r.must(Command{Disband: true, Awaited: []model.Node{{ID: 13, Addr: "b"}}})
	require.EqualValues(t, 13, succeeds(model.Node{ID: 14, Addr: "b", Fresh: true}))
}
