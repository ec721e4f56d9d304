package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func requireWaiting(t *testing.T, p *extent.Pending) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
	defer cancel()
	_, err := p.Wait(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRecordsOfEverySizeComeBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.start(&node{id: 1, fs: vfs.Default, dir: t.TempDir()})
	w := c.writer(time.Hour)
	var records []record
	for _, size := range []int{1, 3 << 20, 3 << 20, extent.ReadSize + 1, 100, extent.MaxPayload} {
		payload := randomPayload(size)
		records = append(records, record{payload: payload, pending: w.Append(payload)})
	}
	records = append(c.wait(records), c.write(w, 50)...)
	requireContiguous(t, records)
	c.requireReadable(records)
	c.requireReadable([]record{records[0], records[4], records[4], records[9]})

	_, err := w.Append(make([]byte, extent.MaxPayload+1)).Wait(t.Context())
	require.ErrorIs(t, err, extent.ErrTooLarge)
}

func TestConfirmedRecordsSurvivePowerLossEverywhereAndOneLostDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	records := c.write(c.writer(time.Hour), 200)
	first, second := c.cutPower(1), c.cutPower(2)
	c.cutPower(3)
	c.start(first)
	c.start(second)
	c.requireReadable(records)
}

var storeFaults = map[string]func(testing.TB, *node){
	"killed":       func(_ testing.TB, n *node) { n.stop() },
	"hung disk":    func(tb testing.TB, n *node) { n.hang.Lock(); tb.Cleanup(n.hang.Unlock) },
	"failing sync": func(_ testing.TB, n *node) { n.failSync.Store(true) },
}

func TestWritingGoesOnWithoutOneStore(t *testing.T) {
	t.Parallel()
	for name, fault := range storeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			w := c.writer(time.Hour)
			records := append(c.write(w, 20), begin(w, 100)...)
			fault(t, c.nodes[2])
			records = c.wait(append(records, begin(w, 100)...))
			requireContiguous(t, records)
			c.requireReadable(records, 1, 3)
			c.requireReadable(records)
		})
	}
}

func TestOneSyncedCopyIsNotEnough(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	w := c.writer(time.Hour)
	records := c.write(w, 10)
	c.nodes[2].failSync.Store(true)
	c.nodes[3].stop()
	waiting := begin(w, 10)
	requireWaiting(t, waiting[0].pending)

	c.nodes[2].failSync.Store(false)
	requireContiguous(t, append(records, c.wait(waiting)...))
	c.start(c.cutPower(2))
	c.requireReadable(waiting, 2)
}

func TestWriterLeavesTwoHungStoresForOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	w := c.writer(time.Hour)
	records := c.write(w, 10)
	for _, id := range []model.NodeID{1, 2} {
		c.nodes[id].hang.Lock()
		t.Cleanup(c.nodes[id].hang.Unlock)
	}
	later := c.write(w, 30)
	requireContiguous(t, append(records, later...))
	c.requireReadable(later, 3, 4, 5)
}

func TestNewNodeAtAnOldAddressRefusesItsCalls(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	addr := c.nodes[1].net.Addr()
	c.connect(c.net)
	_, err := extent.LiveRead.Call(t.Context(), c.net, addr, &extent.ReadRequest{Store: 2, Extent: 1})
	require.ErrorIs(t, err, extent.ErrWrongStore)

	c.announce(model.Node{ID: 2, Addr: addr, Roles: model.Store})
	requireWaiting(t, c.writer(time.Hour).Append([]byte("one disk must not count twice")))
}

func TestEmptyAppendsLetAnIdleExtentBeSealed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	w := c.writer(100 * time.Millisecond)
	written := c.write(w, 1)[0].at
	c.eventually(func() bool {
		at, err := w.Append(nil).Wait(t.Context())
		return err == nil && at.Length == 0 && at.Extent > written.Extent
	})
}

func TestWriterStopsWithItsSession(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	over := make(chan struct{})
	w := extent.NewWriter(c.net, c.client, func(context.Context, []model.NodeID) (model.Extent, error) {
		<-over
		return model.Extent{}, control.ErrSessionOver
	}, time.Hour, quiet)
	stop := background(t, func(ctx context.Context) { require.ErrorIs(t, w.Run(ctx), control.ErrSessionOver) })
	at, err := w.Append(nil).Wait(t.Context())
	require.NoError(t, err)
	require.Zero(t, at)

	before := w.Append([]byte("x"))
	close(over)
	_, err = before.Wait(t.Context())
	require.ErrorIs(t, err, control.ErrSessionOver)
	stop()
	_, err = w.Append([]byte("y")).Wait(t.Context())
	require.ErrorIs(t, err, control.ErrSessionOver)
}

func TestFullStorePushesBackAndRecoversAfterTrimming(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	n := c.start(&node{id: 1, fs: vfs.NewMem(), dir: dir, maxBytes: 100_000})
	w := c.writer(time.Hour)
	first := c.wait([]record{{pending: w.Append(randomPayload(80_000))}})
	second := record{payload: randomPayload(10_000)}
	second.pending = w.Append(second.payload)
	c.eventually(func() bool { return n.Usage().Full })
	requireWaiting(t, second.pending)
	require.True(t, n.Usage().Full)

	c.edit(first[0].at.Extent, func(e *model.Extent) { e.Stores = nil })
	c.requireReadable(c.wait([]record{second}))
	require.Never(t, func() bool { return n.Usage().Full }, 300*time.Millisecond, 20*time.Millisecond, "not even once it is measured again")
	require.EqualValues(t, 10_000+extent.HeaderSize, n.Usage().Stored)
}

func TestReaderGetsPastAHungLocalStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	r := c.write(c.writer(time.Hour), 5)[4]
	local := c.nodes[1]
	c.connect(local.net)
	local.hang.Lock()
	t.Cleanup(local.hang.Unlock)
	payloads, err := extent.NewReader(local.net, c.client).Read(t.Context(), []model.NodeID{1, 2}, []model.Location{r.at}, rpc.Live)
	require.NoError(t, err)
	require.Equal(t, [][]byte{r.payload}, payloads)
}

func TestReaderRefusesARecordThatIsNotTheOneOrdered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	records := c.write(c.writer(time.Hour), 5)
	wrong := slices.Clone(records)
	wrong[3].at.Checksum++
	_, err := c.read(wrong, rpc.Live)
	require.ErrorIs(t, err, extent.ErrCorrupt)

	wrong[3].at = records[4].at
	wrong[3].at.Offset = records[4].at.End()
	_, err = c.read(wrong[3:4], rpc.Live)
	require.ErrorIs(t, err, extent.ErrNoRecord)
}
