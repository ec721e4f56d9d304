package window

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const (
	ingestNode model.NodeID = 1000
	span                    = 2 * time.Second
)

// leader applies each command at once. It stands in for the sequencer's service and for Raft.
type leader struct {
	*state.Machine
	world  *world
	disk   vfs.FS
	client *control.Client

	erasure   upkeep.Erasure
	archiving upkeep.Archiving
	plans     uint64
}

func newLeader(w *world) *leader {
	l := &leader{world: w, disk: vfs.NewMem()}
	l.open()
	w.t.Cleanup(func() { require.NoError(w.t, l.Close()) })
	l.apply(state.Command{Upgrade: model.NewestVersion})
	l.apply(state.Command{SetNodes: []model.Node{{ID: ingestNode, Roles: model.Ingest}}})
	l.apply(state.Command{Crawl: &control.Crawl{Names: []string{"host.test"}, ByOperator: true}})
	l.apply(state.Command{Assign: []state.Assignment{{Host: 1, Node: ingestNode}}})
	for i := range accounts {
		l.apply(state.Command{Identities: &state.Identities{Changes: []state.IdentityChange{{DID: did(i), Identity: model.Identity{Host: "host.test"}, Create: true}}}})
	}
	l.listen()
	return l
}

func (l *leader) open() {
	var err error
	l.Machine, err = state.Open(l.disk, "state", slog.New(slog.DiscardHandler))
	require.NoError(l.world.t, err)
}

// replace leaves only what is stored.
func (l *leader) replace() {
	require.NoError(l.world.t, l.Close())
	l.open()
	l.erasure, l.archiving = upkeep.Erasure{}, upkeep.Archiving{}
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

func (l *leader) listen() {
	net := rpc.NewLone()
	handle(net, control.Beat, func(*control.Heartbeat) (control.HeartbeatReply, error) {
		return control.HeartbeatReply{Term: 1, Leading: true}, nil
	})
	handle(net, control.ReadOrder, l.readOrder)
	handle(net, control.ListRedactions, func(after *uint64) ([]model.Redaction, error) { return l.Redactions(*after) })
	handle(net, control.Garbage, func(objects *[]model.Segment) ([]model.Segment, error) { return l.Garbage(*objects), nil })
	handle(net, control.OfferOrphans, func(r *control.Orphans) ([]model.ExtentID, error) { return new(upkeep.Orphans).Offer(l, r), nil })
	handle(net, control.NextRewrite, l.given(l.nextRewrite))
	handle(net, control.NextErasure, l.given(l.nextErasure))
	handle(net, control.NextArchiving, l.given(l.nextArchiving))
	handle(net, control.FinishTask, l.finish)
	l.client = control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	var beating sync.WaitGroup
	beating.Go(func() { l.client.Run(l.world.t.Context()) })
	l.world.t.Cleanup(beating.Wait)
}

func (l *leader) readOrder(r *control.OrderRequest) (reply control.OrderReply, err error) {
	reply.Bounds, reply.Records, _, err = l.Order(r.After, r.Limit)
	if _, segments := l.Segments(r.After, 1); len(segments) > 0 && r.After >= reply.Bounds.Trimmed {
		reply.Segment = &segments[0]
	}
	return reply, err
}

func (l *leader) given(next func(*control.TaskRequest) control.Task) func(*control.TaskRequest) (control.Task, error) {
	return func(r *control.TaskRequest) (control.Task, error) {
		task, s := next(r), l.world.store(r.Node)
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

func (l *leader) abandon(writer model.NodeID, replacing bool) {
	for _, id := range upkeep.Unwritten(l.Summary().Drafts, writer, replacing) {
		l.apply(state.Command{Segment: &state.SegmentChange{Abandon: id}})
	}
}

func (l *leader) begin(d state.Draft) control.Task {
	d.Stores = plan.Stores{View: l.Summary().View}.NewExtent(d.Writer, nil, nil)
	if !slices.Contains(d.Stores, d.Writer) {
		return control.Task{}
	}
	return control.Task{Write: new(l.apply(state.Command{Segment: &state.SegmentChange{Begin: &d}}).Segment)}
}

func (l *leader) nextRewrite(r *control.TaskRequest) control.Task {
	l.abandon(r.Node, false)
	cut := upkeep.NewCut(l.Summary(), span, r.FrameBytes)
	_, records, _, err := l.Order(cut.Segment.After, 1000)
	require.NoError(l.world.t, err)
	cut.Add(records)
	if cut.Segment.Last == cut.Segment.After {
		return control.Task{}
	}
	return l.begin(state.Draft{Segment: cut.Segment, Writer: r.Node})
}

func (l *leader) nextErasure(r *control.TaskRequest) control.Task {
	l.abandon(r.Node, true)
	replace, search := l.erasure.Next(l, r.Node, l.now())
	if replace == nil {
		return control.Task{Search: search, Redactions: l.erasure.Target()}
	}
	return l.begin(upkeep.Replacement(replace, r.Node))
}

func (l *leader) nextArchiving(r *control.TaskRequest) control.Task {
	if r.Archive != 0 {
		require.NoError(l.world.t, l.apply(state.Command{Segment: &state.SegmentChange{Archive: r.Archive}}).Err)
	}
	return l.archiving.Next(l, r, span, l.now())
}

func (l *leader) finish(outcome *control.Outcome) (none control.None, err error) {
	s := l.world.store(outcome.Node)
	if err := s.interrupt("reporting"); err != nil {
		return none, err
	}
	if outcome.Written != nil || outcome.Uploaded != nil {
		err = l.apply(state.Command{Segment: &state.SegmentChange{Written: outcome.Written, Uploaded: outcome.Uploaded, Archive: outcome.Archive}}).Err
	}
	l.erasure.Searched(outcome.Redactions, outcome.Searched)
	l.archiving.Swept(outcome.Swept)
	if lost := s.interrupt("reported"); lost != nil {
		return none, lost
	}
	return none, err
}

// tick is a second of the leader's own work.
func (l *leader) tick() {
	tick := &state.Tick{Elapsed: time.Second, Retention: retention}
	if _, oldest := l.Segments(0, 1); len(oldest) > 0 && l.world.faulty && l.Summary().Now-oldest[0].LastTime > retention {
		tick.Trim, tick.TrimMicros = oldest[0].Last, oldest[0].EndMicros
	}
	l.apply(state.Command{Tick: tick})
	l.world.sealExtent()
	sealed, _ := l.Extents(func(e *model.Extent) bool { return e.Sealed })
	if placements := (plan.Stores{View: l.Summary().View}).Rereplicate(sealed); len(placements) > 0 {
		l.apply(state.Command{Place: placements})
	}
	if erased := l.erasure.Step(l, &l.archiving, l.plans); erased > 0 {
		l.apply(state.Command{Erased: erased})
		l.world.checkErased(erased)
	}
}
