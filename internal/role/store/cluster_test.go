package store_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store"
)

const (
	deadline = 30 * time.Second
	dir      = "/extents"
)

var quiet = slog.New(slog.DiscardHandler)

// cluster is real stores on loopback sockets, around a stand-in for the sequencer.
type cluster struct {
	tb     testing.TB
	net    *rpc.Network // the sequencer's, which writers and readers use too
	client *control.Client
	nodes  map[model.NodeID]*node

	mu      sync.Mutex
	view    model.View
	extents map[model.ExtentID]*model.Extent
	issued  model.ExtentID
	lost    []model.ExtentID
}

type node struct {
	*store.Store
	id        model.NodeID
	net       *rpc.Network
	control   *control.Client
	fs        vfs.FS
	dir       string
	maxBytes  int64
	failAfter time.Duration
	stop      func()
	hang      sync.RWMutex // held to make the disk hang
	failSync  atomic.Bool
	stopped   bool
}

func listen(tb testing.TB, addr string) *rpc.Network {
	listener, err := net.Listen("tcp", addr)
	require.NoError(tb, err)
	network, err := rpc.New(listener, listener.Addr().String(), "the secret of "+tb.Name()) // a stopped store's port may go to another test's
	require.NoError(tb, err)
	tb.Cleanup(network.Close)
	return network
}

// background runs a function until the returned one is called or the test ends.
func background(tb testing.TB, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	tb.Cleanup(stop)
	return stop
}

func newCluster(tb testing.TB, stores int) *cluster {
	c := &cluster{tb: tb, net: listen(tb, "127.0.0.1:0"), nodes: map[model.NodeID]*node{}, extents: map[model.ExtentID]*model.Extent{}}
	c.view = model.View{Version: 1, ClusterVersion: model.NewestVersion, SyncCopies: min(max(stores, 1), 2)}
	control.Beat.Handle(c.net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		view := c.view
		return &control.HeartbeatReply{Term: 1, Leading: true, View: &view}, nil
	})
	control.PlanStore.Handle(c.net, c.plan)
	control.OfferOrphans.Handle(c.net, func(context.Context, *control.Orphans) (*[]model.ExtentID, error) { return new([]model.ExtentID), nil })
	c.client = c.follow(c.net)
	background(tb, c.client.Run)
	for id := range stores {
		c.start(&node{id: model.NodeID(id + 1), fs: vfs.NewCrashableMem(), dir: dir})
	}
	return c
}

func (c *cluster) follow(network *rpc.Network) *control.Client {
	return control.NewClient(network, []string{c.net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
}

// start runs a store on n's disk, and waits until the writers know of it.
func (c *cluster) start(n *node) *node {
	n.net = listen(c.tb, "127.0.0.1:0")
	n.control = c.follow(n.net)
	faulty := errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		n.hang.RLock()
		defer n.hang.RUnlock()
		if op.Kind == errorfs.OpFileSyncData && n.failSync.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	var err error
	n.Store, err = store.Open(store.Config{Dir: n.dir, Self: n.id, Net: n.net, Control: n.control, MaxBytes: n.maxBytes, FailAfter: n.failAfter, Log: quiet, FS: faulty})
	require.NoError(c.tb, err)
	stopBeats := background(c.tb, n.control.Run)
	stopStore := background(c.tb, func(ctx context.Context) { require.NoError(c.tb, n.Run(ctx)) })
	n.stop = func() { n.stopped = true; n.net.Close(); stopBeats(); stopStore() }
	c.nodes[n.id] = n
	c.announce(model.Node{ID: n.id, Addr: n.net.Addr(), Roles: model.Store})
	return n
}

func (c *cluster) announce(n model.Node) {
	c.mu.Lock()
	nodes := append(slices.DeleteFunc(slices.Clone(c.view.Nodes), func(old model.Node) bool { return old.ID == n.ID }), n)
	slices.SortFunc(nodes, func(a, b model.Node) int { return int(a.ID) - int(b.ID) })
	c.view.Nodes = nodes
	c.view.Version++
	version := c.view.Version
	c.mu.Unlock()
	c.eventually(func() bool { return c.client.View().Version >= version })
}

// cutPower stops a store and returns a node with only what it had synced.
func (c *cluster) cutPower(id model.NodeID) *node {
	old := c.nodes[id]
	remains := old.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	old.stop()
	return &node{id: id, fs: remains, dir: dir}
}

func (c *cluster) eventually(condition func() bool) {
	c.tb.Helper()
	require.Eventually(c.tb, condition, deadline, 5*time.Millisecond)
}

func (c *cluster) issue(_ context.Context, avoid []model.NodeID) (model.Extent, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var stores []model.NodeID
	for _, n := range c.view.Nodes {
		if n.Takes(model.Store) && !slices.Contains(avoid, n.ID) && len(stores) < model.Copies {
			stores = append(stores, n.ID)
		}
	}
	if len(stores) < c.view.SyncCopies {
		return model.Extent{}, control.ErrNoStores
	}
	c.issued++
	c.extents[c.issued] = &model.Extent{ID: c.issued, Stores: stores}
	return *c.extents[c.issued], nil
}

func (c *cluster) plan(_ context.Context, report *control.StoreReport) (*control.StorePlan, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lost = append(c.lost, report.Lost...)
	plan := &control.StorePlan{Issued: c.issued + 1}
	for _, id := range slices.Sorted(maps.Keys(c.extents)) {
		e := c.extents[id]
		if slices.Contains(report.Lost, id) || slices.Contains(report.Whole, id) {
			e.Whole = slices.DeleteFunc(slices.Clone(e.Whole), func(n model.NodeID) bool { return n == report.Node })
		}
		if slices.Contains(report.Whole, id) {
			e.Whole = append(e.Whole, report.Node)
		}
		if slices.Contains(e.Stores, report.Node) || slices.Contains(e.Whole, report.Node) {
			plan.Extents = append(plan.Extents, *e)
		} else if slices.Contains(report.Unplaced, id) && len(e.Stores) > 0 {
			plan.Surplus = append(plan.Surplus, *e)
		}
	}
	return plan, nil
}

// edit changes an extent as the sequencer would.
func (c *cluster) edit(id model.ExtentID, change func(*model.Extent)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(c.extents[id])
}

func (c *cluster) extent(id model.ExtentID) (e model.Extent) {
	c.edit(id, func(held *model.Extent) { e = *held })
	return e
}

// seal seals the extents of the records, each after its last one.
func (c *cluster) seal(records []record) {
	for _, r := range records {
		c.edit(r.at.Extent, func(e *model.Extent) { e.Length = r.at.End() })
	}
	for _, r := range records {
		c.edit(r.at.Extent, func(e *model.Extent) { e.Sealed = true })
	}
}

func (c *cluster) awaitWhole(id model.ExtentID, stores ...model.NodeID) {
	c.tb.Helper()
	c.eventually(func() bool { return slices.Equal(slices.Sorted(slices.Values(c.extent(id).Whole)), stores) })
}

func (c *cluster) writer(maxAge time.Duration) *extent.Writer { return c.writerAt(c.net, maxAge) }

func (c *cluster) writerAt(from *rpc.Network, maxAge time.Duration) *extent.Writer {
	w := extent.NewWriter(from, c.client, c.issue, maxAge, quiet)
	background(c.tb, func(ctx context.Context) { require.ErrorIs(c.tb, w.Run(ctx), context.Canceled) })
	return w
}

type record struct {
	payload []byte
	pending *extent.Pending
	at      model.Location
}

var payloadSeed atomic.Uint32

func randomPayload(size int) []byte {
	seed := payloadSeed.Add(1)
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(payload)
	return payload
}

func begin(w *extent.Writer, n int) []record {
	records := make([]record, n)
	for i := range records {
		records[i].payload = randomPayload(1 + i*i*31%9000)
		records[i].pending = w.Append(records[i].payload)
	}
	return records
}

func (c *cluster) wait(records []record) []record {
	c.tb.Helper()
	ctx, cancel := context.WithTimeout(c.tb.Context(), deadline)
	defer cancel()
	for i := range records {
		var err error
		records[i].at, err = records[i].pending.Wait(ctx)
		require.NoError(c.tb, err)
	}
	return records
}

func (c *cluster) write(w *extent.Writer, n int) []record { return c.wait(begin(w, n)) }

// connect opens both lanes to the stores that run, since a handshake can time out on a busy machine.
func (c *cluster) connect(from *rpc.Network) {
	for _, n := range c.nodes {
		for !n.stopped {
			_, live := extent.LiveRead.Call(c.tb.Context(), from, n.net.Addr(), &extent.ReadRequest{})
			_, bulk := extent.CheckCall.Call(c.tb.Context(), from, n.net.Addr(), &extent.ReadRequest{})
			if !errors.Is(errors.Join(live, bulk), rpc.ErrUnreachable) {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// read fetches records from the given stores, or else from their extents' own.
func (c *cluster) read(records []record, lane rpc.Lane, stores ...model.NodeID) ([][]byte, error) {
	c.connect(c.net)
	reader := extent.NewReader(c.net, c.client)
	locs := map[model.ExtentID][]model.Location{}
	for _, r := range records {
		locs[r.at.Extent] = append(locs[r.at.Extent], r.at)
	}
	var all [][]byte
	for _, id := range slices.Sorted(maps.Keys(locs)) {
		from := stores
		if from == nil {
			from = c.extent(id).Stores
		}
		payloads, err := reader.Read(c.tb.Context(), from, locs[id], lane)
		if err != nil {
			return nil, err
		}
		all = append(all, payloads...)
	}
	return all, nil
}

func (c *cluster) requireReadable(records []record, stores ...model.NodeID) {
	c.tb.Helper()
	for _, lane := range []rpc.Lane{rpc.Live, rpc.Bulk} {
		payloads, err := c.read(records, lane, stores...)
		require.NoError(c.tb, err)
		require.Len(c.tb, payloads, len(records))
		for i, r := range records {
			require.True(c.tb, slices.Equal(r.payload, payloads[i]), "record %d at %+v differs", i, r.at)
		}
	}
}

func requireContiguous(t *testing.T, records []record) {
	t.Helper()
	var last model.Location
	for _, r := range records {
		if r.at.Extent != last.Extent {
			require.Greater(t, r.at.Extent, last.Extent)
			last = model.Location{}
		}
		require.Equal(t, last.End(), r.at.Offset)
		last = r.at
	}
}
