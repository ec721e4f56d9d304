package window

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const span = 2 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// leader runs the real upkeep on a state that applies each command at once, in place of Raft.
type leader struct {
	*state.Machine
	upkeep *upkeep.Leader
	world  *world
	disk   vfs.FS
	client *control.Client

	concluding sync.Mutex
}

func newLeader(w *world) *leader {
	l := &leader{world: w, disk: vfs.NewMem()}
	l.open()
	w.t.Cleanup(func() { require.NoError(w.t, l.Close()) })
	l.apply(state.Command{Upgrade: model.NewestVersion})
	l.apply(state.Command{History: &model.History{ID: 7, Seq: 1}})
	for i := range writers {
		l.apply(state.Command{SetNodes: []model.Node{{ID: ingestNode(i), Roles: model.Ingest}}})
		l.apply(state.Command{Crawl: &control.Crawl{Names: []string{hostName(i)}, ByOperator: true}})
		l.apply(state.Command{Assign: []state.Assignment{{Host: model.HostID(i + 1), Node: ingestNode(i)}}})
	}
	for i := range accounts + writers {
		l.apply(state.Command{Identities: &state.Identities{Changes: []state.IdentityChange{{DID: did(i), Identity: model.Identity{Host: hostName(i % writers)}, Create: true}}}})
	}
	l.listen()
	return l
}

func (l *leader) open() {
	var err error
	l.Machine, err = state.Open(l.disk, "state", quiet)
	require.NoError(l.world.t, err)
	l.upkeep = &upkeep.Leader{
		State: l.Machine, Stores: l.stores, Retention: func() time.Duration { return l.world.retention }, Now: l.now, RewriteAfter: span, Records: records{l.world}, Log: quiet,
		Vitals: func(model.NodeID) control.Vitals {
			return control.Vitals{IngestCleared: l.Summary().Bounds.Redactions.Made}
		},
		Conclude: func(f *model.Finding) error {
			l.concluding.Lock()
			defer l.concluding.Unlock()
			for l.apply(state.Command{Finding: f}).More > 0 {
			}
			return nil
		},
		Commit: func(c *state.Command) (*state.Result, error) {
			result := l.apply(*c)
			if c.Erased > 0 {
				l.world.checkErased(c.Erased)
			}
			return &result, result.Err
		},
	}
}

func (l *leader) stores() plan.Stores {
	contacts := map[model.NodeID]liveness.Contact{}
	for _, s := range l.world.stores {
		contacts[s.id] = liveness.Contact{Vitals: control.Vitals{DiskFree: s.usage.DiskFree, DiskTotal: s.usage.DiskTotal, Room: s.usage.Room}}
	}
	return plan.NewStores(l.Summary().View, liveness.Roll{Contacts: contacts}, time.Hour)
}

// replace leaves only what is stored.
func (l *leader) replace() {
	require.NoError(l.world.t, l.Close())
	l.open()
}

func (l *leader) now() time.Time { return time.Unix(1.8e9, 0).Add(l.Summary().Now) }

func (l *leader) apply(c state.Command) state.Result {
	c.At = l.now()
	require.NoError(l.world.t, l.Apply([]consensus.Entry{{Index: l.Applied() + 1, Data: c.Encode(), Local: &c}}))
	return c.Result
}

func handle[Q, A any](net *rpc.Network, method rpc.Method[Q, A], answer func(*Q) (A, error)) {
	method.Handle(net, func(_ context.Context, request *Q) (*A, error) {
		reply, err := answer(request)
		return &reply, err
	})
}

// serve answers with whichever upkeep is the present leader's.
func serve[Q, A any](l *leader, net *rpc.Network, method rpc.Method[Q, A], answer func(*upkeep.Leader, context.Context, *Q) (*A, error)) {
	method.Handle(net, func(ctx context.Context, request *Q) (*A, error) { return answer(l.upkeep, ctx, request) })
}

func (l *leader) listen() {
	net := rpc.NewLone()
	handle(net, control.Beat, func(*control.Heartbeat) (control.HeartbeatReply, error) {
		return control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1, ClusterVersion: model.NewestVersion}}, nil
	})
	serve(l, net, control.ReadOrder, (*upkeep.Leader).ReadOrder)
	handle(net, control.ListRedactions, func(after *uint64) ([]model.Redaction, error) { return l.Redactions(*after) })
	handle(net, control.Garbage, func(objects *[]model.Segment) ([]model.Segment, error) { return l.Garbage(*objects), nil })
	serve(l, net, control.ListSegments, (*upkeep.Leader).ListSegments)
	serve(l, net, control.OfferOrphans, (*upkeep.Leader).OfferOrphans)
	serve(l, net, control.NextUnknown, (*upkeep.Leader).NextUnknown)
	serve(l, net, control.BeginUpload, (*upkeep.Leader).BeginUpload)
	serve(l, net, control.PlanStore, (*upkeep.Leader).PlanStore)
	handle(net, control.NextRewrite, l.given((*upkeep.Leader).NextRewrite))
	handle(net, control.NextErasure, l.given((*upkeep.Leader).NextErasure))
	handle(net, control.NextArchiving, l.given((*upkeep.Leader).NextArchiving))
	handle(net, control.FinishTask, l.finish)
	l.client = control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	var beating sync.WaitGroup
	beating.Go(func() { l.client.Run(l.world.t.Context()) })
	l.world.t.Cleanup(beating.Wait)
}

func (l *leader) given(next func(*upkeep.Leader, context.Context, *control.TaskRequest) (*control.Task, error)) func(*control.TaskRequest) (control.Task, error) {
	return func(r *control.TaskRequest) (control.Task, error) {
		given, err := next(l.upkeep, l.world.t.Context(), r)
		require.NoError(l.world.t, err)
		task, s := *given, l.world.store(r.Node)
		switch {
		case task.Write != nil && task.Write.Last <= l.Summary().Bounds.Rewritten:
			return task, s.interrupt("given a replacement")
		case task.Write != nil:
			return task, s.interrupt("given a rewrite")
		case task.Search != nil:
			return task, s.interrupt("given a search")
		case task.Upload != nil:
			return task, s.interrupt("given an upload")
		case task.Sweep != nil:
			return task, s.interrupt("given a sweep")
		}
		return task, nil
	}
}

func (l *leader) finish(outcome *control.Outcome) (none control.None, err error) {
	s := l.world.store(outcome.Node)
	if err := s.interrupt("reporting"); err != nil {
		return none, err
	}
	_, err = l.upkeep.FinishTask(l.world.t.Context(), outcome)
	if lost := s.interrupt("reported"); lost != nil {
		return none, lost
	}
	return none, err
}

// tick is a second of the leader's own work.
func (l *leader) tick() {
	l.apply(state.Command{Tick: &state.Tick{Elapsed: time.Second, Retention: l.world.retention}})
	require.NoError(l.world.t, l.upkeep.Free())
	require.NoError(l.world.t, l.upkeep.Unpark())
	require.NoError(l.world.t, l.upkeep.PlaceCopies())
	require.NoError(l.world.t, l.upkeep.WatchErasure())
}
