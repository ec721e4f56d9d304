package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/members"
)

func TestBatchesApplyOnceAndInOrder(t *testing.T) {
	r := newRig(t)
	first, second := r.batch(r.claim(model.ClaimIdentity, alice)), r.batch(r.claim(model.ClaimIdentity, bob))
	require.ErrorIs(t, r.do(Command{Batch: second}).Err, members.ErrBatchOrder)
	for _, b := range []*model.Batch{first, first, second, first} {
		require.Equal(t, b.Number, r.must(Command{Batch: b}).Receipt.Number)
	}
	r.expect("alice identity", "bob identity")
}

func TestABadBatchSpoilsNoOtherOfItsBeat(t *testing.T) {
	r := newRig(t)
	first, second := r.batch(r.claim(model.ClaimIdentity, alice)), r.batch(r.claim(model.ClaimIdentity, bob))
	results := r.must(Command{Batches: []*model.Batch{second, {Node: node + 1}, first, first, second}}).Batches
	for i, want := range []error{members.ErrBatchOrder, control.ErrSessionOver, nil, nil, nil} {
		require.Equal(t, want, results[i].Err)
	}
	r.expect("alice identity", "bob identity")
}

func TestNodeThatIsDownLosesItsSessionAndItsExtentIsSealed(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles, Down: true}}})
	require.ErrorIs(t, r.do(Command{Batch: r.batch(r.commit(alice, 1, 2))}).Err, control.ErrSessionOver)
	extents := r.Extents(func(e *model.Extent) bool { return e.Sealed })
	require.Equal(t, []model.Extent{{ID: 1, Stores: []model.NodeID{node}, Sealed: true, Length: 100, ReportsDue: reportTime}}, extents)
}

func TestClaimsPastASealAreRefused(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.nextExtent()
	r.submit(r.commit(alice, 1, 2))
	r.extent = 1
	require.ErrorIs(t, r.do(Command{Batch: r.batch(r.commit(alice, 2, 3))}).Err, control.ErrSessionOver)
}

func TestStaleAssignmentMovesNeitherHeadNorCursor(t *testing.T) {
	r := newRig(t)
	r.must(Command{Assign: []Assignment{{Host: hostA, Node: node}}})
	b := r.batch(r.commit(alice, 0, 1))
	b.Progress = []model.HostProgress{{Host: hostA, Assignment: 1, Position: model.StreamPosition{Cursor: 1}}}
	require.Equal(t, []model.RefusedClaim{{Verdict: model.StaleAssignment}}, r.must(Command{Batch: b}).Receipt.Refused)
	h, _ := r.Host(hostNames[hostA])
	require.Zero(t, h.Position)
	r.expect()
}

func TestANodeHearsThatItsHostHasGrown(t *testing.T) {
	r := newRig(t)
	request, heard, replies := &control.AssignmentsRequest{Node: node, Session: r.session}, int64(0), 0
	for i := range 600 {
		did := fmt.Sprint(alice, i)
		r.resolve(did, hostA, key1)
		require.Empty(t, r.submit(r.commit(did, 0, 1)))
		reply, err := r.Assignments(request)
		require.NoError(t, err)
		if request.Since = reply.Version; len(reply.Hosts) > 0 {
			heard, replies = reply.Hosts[0].Accounts, replies+1
		}
	}
	require.Greater(t, heard, int64(500))
	require.Less(t, replies, 5)
}

func TestDomainBanTakesHostsFromTheirNode(t *testing.T) {
	r := newRig(t)
	request := &control.AssignmentsRequest{Node: node, Session: r.session}
	reply, err := r.Assignments(request)
	require.NoError(t, err)
	require.Len(t, reply.Hosts, 2)

	r.moderate(control.BanDomain, "a.example.com", false)
	request.Since = reply.Version
	reply, err = r.Assignments(request)
	require.NoError(t, err)
	require.Equal(t, []model.HostID{hostA}, reply.Gone)
	require.Empty(t, reply.Hosts)
	require.ErrorIs(t, r.Admissible("sub.a.example.com"), control.ErrHostBanned)
	require.NoError(t, r.Admissible("nota.example.com"))

	r.moderate(control.CloseCrawl, "", false)
	require.ErrorIs(t, r.Admissible("nota.example.com"), control.ErrCrawlClosed)
	require.NoError(t, r.Admissible(hostNames[hostB]))
}

func TestSyncCopiesDoNotFallWhenStoresAreDown(t *testing.T) {
	r := newRig(t)
	require.Equal(t, 1, r.Summary().View.SyncCopies)
	r.must(Command{SetNodes: []model.Node{{ID: 8, Roles: model.Store}}})
	r.must(Command{SetNodes: []model.Node{{ID: 8, Roles: model.Store, Down: true}}})
	r.must(Command{RemoveNode: &RemoveNode{ID: 8}})
	require.Equal(t, 2, r.Summary().View.SyncCopies)
}

func TestOldCopyIsKeptUntilItsReplacementIsWhole(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{BeginSession: new(node)})
	r.must(Command{Copies: &control.StoreReport{Node: node, Whole: []model.ExtentID{1}}})
	r.must(Command{Place: []Placement{{Extent: 1, Stores: []model.NodeID{8}}}})
	require.Equal(t, []model.NodeID{node, 8}, r.StoresOf(1))
	r.must(Command{Copies: &control.StoreReport{Node: 8, Whole: []model.ExtentID{1}}})
	require.Equal(t, []model.NodeID{8}, r.StoresOf(1))
}

func TestTrimmingExpiresExtentsButNotPinnedOnesAndTheSeqGoesOn(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.nextExtent()
	r.submit(r.commit(alice, 2, 3))
	r.nextExtent()
	r.submit()
	r.feed()
	r.must(Command{Tick: &Tick{Elapsed: time.Minute, Retention: time.Second, Trim: 1}})
	require.Equal(t, []model.ExtentID{2, 3}, r.extentIDs())
	bounds, records, _, err := r.Order(0, 10)
	require.NoError(t, err)
	require.Equal(t, control.Bounds{Trimmed: 1, Head: 1, Dating: model.Dating{SpacedFrom: 1}, NextMicros: bounds.NextMicros}, bounds)
	require.Empty(t, records)

	r.submit(r.commit(alice, 1, 2))
	r.expect("alice 1>2", "alice 2>3")
	r.must(Command{Tick: &Tick{Retention: time.Second, Trim: 2}})
	require.Equal(t, []model.ExtentID{2, 3}, r.extentIDs(), "seq 3 is in extent 2")
}

func TestSealedOrderRecordsAreFoundByTheirChunk(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.submit(r.claim(model.ClaimIdentity, alice))
	}
	chunk := Chunk{Last: 2, Location: model.Location{Extent: r.must(Command{OpenExtent: &OpenExtent{Node: node}}).Extent.ID, Length: 9}}
	r.must(Command{SealOrder: &chunk})
	require.NoError(t, r.flush())
	require.NoError(t, r.load()) // forgets the records in memory
	_, _, found, err := r.Order(1, 10)
	require.NoError(t, err)
	require.Equal(t, &chunk, found)
	_, records, _, err := r.Order(2, 10)
	require.NoError(t, err)
	require.Len(t, records, 1)

	r.must(Command{Tick: &Tick{Trim: 1}})
	require.Contains(t, r.extentIDs(), chunk.Location.Extent)
	r.must(Command{Tick: &Tick{Trim: 2}})
	require.NotContains(t, r.extentIDs(), chunk.Location.Extent)
}

func TestOldCopyIsKeptWhileAnotherIsOutOfReach(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{BeginSession: new(node)})
	r.must(Command{Place: []Placement{{Extent: 1, Stores: []model.NodeID{node, 8}}}})
	for _, id := range []model.NodeID{node, 8} {
		r.must(Command{Copies: &control.StoreReport{Node: id, Whole: []model.ExtentID{1}}})
	}
	r.must(Command{SetNodes: []model.Node{{ID: 8, Roles: model.Store, Down: true}}})
	r.must(Command{Place: []Placement{{Extent: 1, Stores: []model.NodeID{8}}}})
	require.ElementsMatch(t, []model.NodeID{node, 8}, r.StoresOf(1))

	r.must(Command{SetNodes: []model.Node{{ID: 8, Roles: model.Store}}})
	r.must(Command{Tick: &Tick{}})
	require.Equal(t, []model.NodeID{8}, r.StoresOf(1))
}

func TestHostRemembersItsFurthestClaim(t *testing.T) {
	r := newRig(t)
	first, second := r.commit(alice, 0, 1), r.commit(alice, 1, 2)
	first.HostSeq, second.HostSeq = 9, 7
	r.must(Command{Batch: r.batch(first, second)})
	h, _ := r.Host(hostNames[hostA])
	require.Equal(t, model.StreamPosition{Cursor: 9}, h.Claimed)

	second.Epoch, second.HostSeq = 1, 2
	r.must(Command{Batch: r.batch(second, first)})
	h, _ = r.Host(hostNames[hostA])
	require.Equal(t, model.StreamPosition{Epoch: 1, Cursor: 2}, h.Claimed)
}
