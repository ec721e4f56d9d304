package sequencer

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// newSealedRig has seqs 1 to 6, of which the state holds only the last two.
func newSealedRig(t *testing.T) *rig {
	r := newRig(t, Config{})
	for range 6 {
		require.Equal(t, model.Sequenced, <-r.send())
	}
	r.sealOrder(2)
	r.sealOrder(2)
	return r
}

// sealOrder moves the oldest records to the store, as the released programs did.
func (r *rig) sealOrder(count int) {
	records := call(r, control.ReadOrder, control.OrderRequest{After: r.sealedThrough, Limit: count}).Records
	last := records[count-1]
	r.sealedThrough = last.Last()
	for sealed := false; !sealed; { // the leader may close the extent first
		ctx, cancel := context.WithCancel(r.t.Context())
		writer := extent.NewWriter(r.Net, r.Control, func(context.Context, []model.NodeID) (model.Extent, error) {
			issued, err := control.Call(ctx, r.Control, control.OpenExtent, &control.ExtentRequest{Node: r.Self.ID})
			return *cmp.Or(issued, &model.Extent{}), err
		}, time.Hour, quiet)
		go func() { _ = writer.Run(ctx) }()
		at, err := writer.Append(codec.Marshal(records)).Wait(ctx)
		cancel()
		require.NoError(r.t, err)
		_, err = r.leadership.Load().Commit(r.t.Context(), &state.Command{SealOrder: &state.Chunk{Last: last.Last(), Time: last.Time, Location: at}})
		sealed = err == nil
	}
}

func (r *rig) age(by time.Duration) {
	r.head()
	_, err := r.leadership.Load().Commit(r.t.Context(), &state.Command{Tick: &state.Tick{Elapsed: by}})
	require.NoError(r.t, err)
}

func (r *rig) awaitTrimmed(through model.Seq) {
	r.t.Helper()
	r.eventually(func() bool { return r.state.Summary().Bounds.Trimmed == through })
}

func TestSealedOrderRecordsAreReadBackAndTrimmed(t *testing.T) {
	r := newSealedRig(t)
	r.restart()
	require.Equal(t, []model.Seq{1, 2, 3, 4, 5, 6}, r.orderLog())

	r.age(40 * time.Minute)
	require.Equal(t, model.Sequenced, <-r.send())
	r.age(40 * time.Minute)
	r.awaitTrimmed(6)
	require.Equal(t, []model.Seq{r.state.Summary().Bounds.Head}, r.orderLog())
	r.eventually(func() bool { return call(r, control.GetStatus, control.None{}).Extents == 1 })
}

func TestLostOrderRecordsDoNotStopTrimming(t *testing.T) {
	r := newSealedRig(t)
	r.storeDisk = vfs.NewMem()
	r.restart()
	r.age(2 * time.Hour)
	r.awaitTrimmed(6)
}

// An open extent would keep its stores from ever being removed.
func TestExtentLeftOpenByAnEarlierSealIsClosed(t *testing.T) {
	r := newRig(t, Config{})
	call(r, control.OpenExtent, control.ExtentRequest{Node: r.Self.ID})
	r.eventually(func() bool { return call(r, control.GetStatus, control.None{}).Extents == 0 })
}

func TestDrainAndRemoveRefuseWhatIsNeeded(t *testing.T) {
	r := newRig(t, Config{})
	_, err := try(r, control.Drain, control.NodeChange{Node: r.Self.ID})
	require.ErrorIs(t, err, control.ErrUnsafe)
	_, err = try(r, control.Drain, control.NodeChange{Node: 2})
	require.ErrorIs(t, err, control.ErrNotFound)

	edge := &control.Heartbeat{Node: model.Node{ID: 2, Addr: "edge", Roles: model.Edge}, Clock: time.Now()}
	r.eventually(func() bool { return len(r.Beat(edge).View.Nodes) == 2 })
	_, err = try(r, control.Remove, edge.Node.ID)
	require.ErrorContains(t, err, "drain edge first")
	call(r, control.Drain, control.NodeChange{Node: edge.Node.ID})
	call(r, control.Remove, edge.Node.ID)
	call(r, control.Remove, edge.Node.ID)
	require.True(t, r.Beat(edge).Removed)
	require.Len(t, r.Beat(edge).View.Nodes, 1)
}

func TestExtentThatLacksAStoreGetsOneThoughNoStoreHasChanged(t *testing.T) {
	r := newSealedRig(t)
	o, id := r.leadership.Load(), collect(r.state.Catalog().SealedSince(0))[0].ID
	var watch plan.CopyWatch
	stores := o.stores()
	watch.Done(stores, r.state.Catalog())
	require.False(t, watch.Due(stores, r.state.Catalog()))

	// Under a view without its store, the extent stays misplaced whatever the leader does meanwhile.
	elsewhere := plan.Stores{View: &model.View{Nodes: []model.Node{{ID: 3, Roles: model.Store}}}}
	watch.Done(elsewhere, r.state.Catalog())
	_, err := o.Commit(t.Context(), &state.Command{Place: []state.Placement{{Extent: id, Stores: []model.NodeID{2}}}})
	require.NoError(t, err)
	require.True(t, watch.Due(elsewhere, r.state.Catalog()))
	r.eventually(func() bool { return slices.Equal(r.state.StoresOf(id), []model.NodeID{r.Self.ID}) })
}

func collect(extents iter.Seq[*model.Extent]) (all []model.Extent) {
	for e := range extents {
		all = append(all, *e)
	}
	return all
}

func TestFullDiskPushesBackAndRecovers(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.diskFull.Store(true)
	verdict := r.send()
	r.eventually(func() bool { return r.refusals.Load() > 2 })
	require.Empty(t, verdict)
	r.diskFull.Store(false)
	require.Equal(t, model.Sequenced, <-verdict)
}

func TestOnAShortDiskTheStateStopsGrowingAndEventsStillExpire(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	r.short.Store(true)
	r.eventually(func() bool { return !r.leadership.Load().MostVotersHaveRoom() })
	verdict := r.send()
	r.age(2 * time.Hour)
	r.awaitTrimmed(1)
	require.Empty(t, verdict)
	r.short.Store(false)
	require.Equal(t, model.Sequenced, <-verdict)
}
