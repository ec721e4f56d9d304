package sequencer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/store"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/test/atptest"
)

const (
	oldHost, newHost = "old.example.com", "new.example.com"
	deadline         = time.Minute
)

var (
	alice = atptest.NewAccount("alice")
	quiet = slog.New(slog.DiscardHandler)
)

// rig is a lone node with a real sequencer and store. The test plays its ingest.
type rig struct {
	t         *testing.T
	config    Config
	directory *fakeDirectory
	storeDisk vfs.FS
	diskFull  atomic.Bool // the sequencer's
	short     atomic.Bool // what its heartbeats say of that disk
	refusals  atomic.Int64

	*Service
	stop    func()
	batch   model.Batch // the last one
	hostSeq int64

	sealedThrough model.Seq
}

// newRig starts with alice known at the old host.
func newRig(t *testing.T, config Config) *rig { return newRigWith(t, config, func(*fakeDirectory) {}) }

func newRigWith(t *testing.T, config Config, beforeStart func(*fakeDirectory)) *rig {
	t.Parallel()
	r := &rig{t: t, config: config, directory: newFakeDirectory(t), storeDisk: vfs.NewMem()}
	r.config.Self = model.Node{ID: 1, Addr: rpc.LoneAddr, Roles: model.AllRoles, Retention: time.Hour}
	r.config.Dir, r.config.Log, r.config.RepairAfter = "sequencer", quiet, time.Hour
	if r.config.DescribeHost == nil {
		r.config.DescribeHost = func(context.Context, string) error { return nil }
	}
	r.config.LatestCommit = func(context.Context, string, string) (tid.TID, cid.CID, error) {
		return 0, cid.CID{}, context.DeadlineExceeded
	}
	if r.config.DateOfHost == nil {
		r.config.DateOfHost = func(context.Context, string) (time.Time, error) { return time.Now(), nil }
	}
	r.config.Founders = []model.Node{r.config.Self}
	r.config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.diskFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate) {
			r.refusals.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	beforeStart(r.directory)
	r.start()
	t.Cleanup(func() { r.stop() })
	r.directory.cache(alice, oldHost)
	call(r, control.CrawlHosts, control.Crawl{Names: []string{oldHost}})
	require.Equal(t, oldHost, call(r, control.Lookup, alice.DID).Host)
	return r
}

func (r *rig) start() {
	c := r.config
	c.Net, c.Metrics, c.Holds = rpc.NewLone(), prometheus.NewRegistry(), &hold.Board{Log: quiet}
	c.Control = control.NewClient(c.Net, []string{rpc.LoneAddr}, func() control.Heartbeat {
		return control.Heartbeat{Node: c.Self, Vitals: control.Vitals{Short: r.short.Load()}}
	})
	var err error
	c.Directory, err = directory.New(directory.Config{URLs: []string{r.directory.url}, Unlimited: true, Log: quiet})
	require.NoError(r.t, err)
	service, err := Open(c)
	require.NoError(r.t, err)
	control.Beat.Handle(c.Net, func(_ context.Context, beat *control.Heartbeat) (*control.HeartbeatReply, error) {
		return new(service.Beat(beat)), nil
	})
	extents, err := store.Open(store.Config{Dir: "/extents", FS: r.storeDisk, Self: c.Self.ID, Net: c.Net, Control: c.Control, Log: quiet})
	require.NoError(r.t, err)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.Control.Run(ctx) })
	running.Go(func() { _ = extents.Run(ctx) })
	running.Go(func() {
		if err := service.Run(ctx); err != nil && !r.diskFull.Load() {
			r.t.Errorf("the sequencer stopped: %v", err)
		}
	})
	r.Service, r.stop, r.batch = service, func() { cancel(); running.Wait() }, model.Batch{}
}

func (r *rig) restart() {
	r.stop()
	r.start()
}

func (r *rig) eventually(condition func() bool) {
	r.t.Helper()
	require.Eventually(r.t, condition, deadline, 5*time.Millisecond)
}

func try[Q, A any](r *rig, method rpc.Method[Q, A], request Q) (*A, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), deadline)
	defer cancel()
	return control.Call(ctx, r.Control, method, &request)
}

func call[Q, A any](r *rig, method rpc.Method[Q, A], request Q) A {
	r.t.Helper()
	reply, err := try(r, method, request)
	require.NoError(r.t, err)
	return *reply
}

// send submits an #identity of alice from the old host. The verdict comes once it is committed.
func (r *rig) send() <-chan model.Verdict { return r.sendClaim(model.Claim{Kind: model.ClaimIdentity}) }

func (r *rig) sendClaim(c model.Claim) <-chan model.Verdict {
	var host model.Host
	r.eventually(func() bool { host = call(r, control.GetHost, oldHost).Host; return host.Node != 0 })
	// A starved test can look like a dead node, which ends its session.
	if _, err := r.state.Assignments(&control.AssignmentsRequest{Node: r.Self.ID, Session: r.batch.Session}); err != nil {
		r.batch = model.Batch{Node: r.Self.ID, Session: call(r, control.BeginSession, r.Self.ID)}
		r.batch.Location.Extent = call(r, control.OpenExtent, control.ExtentRequest{Node: r.Self.ID, Session: r.batch.Session}).ID
	}
	r.hostSeq++
	r.batch.Number++
	r.batch.Location.Offset, r.batch.Location.Length = r.batch.Location.End(), 100
	c.DID, c.Host, c.Assignment, c.HostSeq = alice.DID, host.ID, host.Assignment, r.hostSeq
	r.batch.Claims = []model.Claim{c}

	ctx, cancel := context.WithTimeout(r.t.Context(), deadline)
	pipe, err := control.Open(ctx, r.Control, control.Submit)
	require.NoError(r.t, err)
	require.NoError(r.t, pipe.Send(new(r.batch)))
	verdict := make(chan model.Verdict, 1)
	go func() {
		defer cancel()
		switch receipt, err := pipe.Recv(); {
		case err != nil:
			verdict <- model.Verdict(err.Error())
		case len(receipt.Refused) > 0:
			verdict <- receipt.Refused[0].Verdict
		default:
			verdict <- model.Sequenced
		}
	}()
	return verdict
}

func (r *rig) beatReply() control.HeartbeatReply {
	return r.Beat(&control.Heartbeat{Node: r.Self, Clock: time.Now()})
}

func (r *rig) hostOfAlice() string {
	return call(r, control.Identities, []string{alice.DID})[0].Identity.Host
}

// orderLog reads the first seq of each record that is kept.
func (r *rig) orderLog() (seqs []model.Seq) {
	for after := call(r, control.ConfirmBounds, control.None{}).Trimmed; ; {
		reply := call(r, control.ReadOrder, control.OrderRequest{After: after})
		if len(reply.Records) == 0 {
			return seqs
		}
		for _, record := range reply.Records {
			seqs, after = append(seqs, record.First), record.Last()
		}
	}
}
