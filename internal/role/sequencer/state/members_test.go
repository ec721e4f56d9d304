package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestASessionEndsWithItsRole(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles &^ model.Ingest}}})
	r.must(Command{Tick: &Tick{}})
	require.Empty(t, r.Extents(func(e *model.Extent) bool { return !e.Sealed }))
}

func TestOnlyANewNodeWritesOffTheOneAtItsAddress(t *testing.T) {
	r := newRig(t)
	set := func(id model.NodeID, addr string, down bool) {
		r.must(Command{SetNodes: []model.Node{{ID: id, Addr: addr, Roles: model.Store, Down: down, Fresh: id == 10}}})
	}
	writtenOff := func(id model.NodeID) bool {
		n, _ := r.Summary().View.Node(id)
		return n.WrittenOff
	}
	set(8, "a", false)
	set(9, "b", false)
	set(8, "a", true)
	set(9, "a", false)
	require.False(t, writtenOff(8), "the two may be swapping their addresses")

	set(7, "a", false)
	require.False(t, writtenOff(8), "it has a folder that the state has forgotten")

	set(10, "a", false) // before 9 is known to be down
	set(9, "a", true)
	require.True(t, writtenOff(9))
	set(9, "c", false)
	set(9, "c", true)
	require.False(t, writtenOff(9), "it has been back")
}
