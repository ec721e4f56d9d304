package sequencer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
	"driftwood.example/driftwood/internal/system/wait"
)

// leadership is this node's time as leader. All that it holds is lost with the term.
type leadership struct {
	*Service
	ctx        context.Context
	term       *consensus.Term
	identities *identities
	leads      leads
	fence      *gate
	beats      *beats
	upkeep     *upkeep.Leader
	clock      timekeeping
	// onlyReplays marks the stand-in of a leader that waits to make its jump.
	onlyReplays bool

	// calls is held for reading by each call, so that the state is not closed under one.
	calls sync.RWMutex
	// membership orders the changes that rewrite a node's whole entry.
	membership    sync.Mutex
	listing       sync.Mutex // held while a page of a host's list is on its way through the log
	reports       hostReports
	fetches       fetches
	keptRefusals  keptRefusals
	bulletin      atomic.Pointer[bulletin]
	lookupProblem atomic.Pointer[string]
	soleOutlet    atomic.Bool // no voter outside its zone reaches the directory
	recentStatus  recentStatus
	question      atomic.Pointer[string] // about another branch's rulings
	pressure      pressure
	traffic       atomic.Pointer[recentTraffic]
}

func (s *Service) lead(ctx context.Context, term *consensus.Term) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(term.Context(), end)()
	o := &leadership{Service: s, ctx: ctx, term: term, fetches: newFetches(), reports: hostReports{sent: traffic.ByHost{}, refusedAt: map[model.HostID]map[string]time.Time{}}}
	var tasks sync.WaitGroup
	if o.prepare(&tasks) != nil {
		end()
		tasks.Wait()
		return
	}
	o.identities = newIdentities(o)
	o.upkeep = o.newUpkeep()
	o.fence, o.beats = newGate(o), &beats{o: o, first: time.Now()}
	_ = o.measurePressure() // it never fails, and no heartbeat reply may go out without it
	duties := o.duties(&tasks)
	s.Log.Info("leading", "term", term.Number())
	s.leadership.Store(o)

	tasks.Go(o.fence.run)
	o.watchNeeds(&tasks)
	tasks.Go(func() { o.every(outletInterval, o.checkOutlets) })
	for _, d := range duties {
		tasks.Go(func() { o.every(d.interval, d.tasks...) })
	}
	tasks.Wait()
	s.leadership.Store(nil)
	o.calls.Lock()
	defer o.calls.Unlock()
	s.Log.Info("no longer leading", "term", term.Number())
}

func (o *leadership) newUpkeep() *upkeep.Leader {
	return &upkeep.Leader{
		Commit:   func(c *state.Command) (*state.Result, error) { return o.commit(o.ctx, c) },
		Conclude: func(f *model.Finding) error { _, err := o.conclude(o.ctx, f); return err },
		Self:     o.Self.ID, State: o.state, Stores: o.stores, Vitals: o.contacts.Vitals, Retention: o.retention, Now: time.Now,
		ReadChunk: o.chunkReader(), Records: o.records(), RewriteAfter: o.RewriteAfter, Log: o.Log,
	}
}

// prepare records what must precede the first batch.
func (o *leadership) prepare(tasks *sync.WaitGroup) error {
	vouched := o.rollCall()
	o.keepClock(tasks, vouched)
	least, archived, err := o.awaitJump(vouched)
	if err != nil {
		return err
	}
	if err := o.resumeSeq(vouched, least, archived); err != nil {
		return err
	}
	if len(o.state.Summary().View.Nodes) > 0 {
		return nil
	}
	_, err = o.commit(o.ctx, &state.Command{SetNodes: append([]model.Node{o.Self}, o.Founders...)})
	return err
}

// proposal is a command on its way through the log.
type proposal struct {
	command *state.Command
	raft    *consensus.Proposal
}

// propose appends a command. Commands apply in the order of the calls.
func (o *leadership) propose(c *state.Command) proposal {
	c.At = o.now()
	return proposal{c, o.term.Propose(c.Encode(), c)}
}

func (p proposal) wait(ctx context.Context) (*state.Result, error) {
	if err := p.raft.Wait(ctx); err != nil {
		return nil, control.ErrNotLeader
	}
	return &p.command.Result, p.command.Result.Err
}

func (o *leadership) commit(ctx context.Context, c *state.Command) (*state.Result, error) {
	if c.Conclude != nil || c.Identities != nil || c.MayAnnounce() {
		if err := o.awaitClock(ctx); err != nil {
			return nil, err
		}
	}
	if c.RemoveNode != nil {
		defer o.contacts.Forget(c.RemoveNode.ID)
	}
	return o.propose(c).wait(ctx)
}

// await returns once the state satisfies a condition, or with ctx's error.
func (o *leadership) await(ctx context.Context, ready func(*state.Summary) bool) error {
	for summary := o.state.Summary(); !ready(summary); summary = o.state.Summary() {
		if _, err := wait.Receive(ctx, summary.Outdated); err != nil {
			return err
		}
	}
	return nil
}

// asLeader runs a call under a context that also ends with the term.
func (s *Service) asLeader(ctx context.Context, call func(context.Context, *leadership) error) error {
	return s.leadership.Load().run(ctx, call)
}

// run is asLeader for a leadership that may be nil.
func (o *leadership) run(ctx context.Context, call func(context.Context, *leadership) error) error {
	if o == nil || !o.calls.TryRLock() {
		return control.ErrNotLeader
	}
	defer o.calls.RUnlock()
	if o.ctx.Err() != nil {
		return control.ErrNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	err := call(ctx, o)
	if err != nil && (o.ctx.Err() != nil || errors.Is(err, consensus.ErrTermOver)) {
		return control.ErrNotLeader
	}
	return err
}

// serve answers a method while this node leads.
func serve[Q, A any](s *Service, method rpc.Method[Q, A], answer func(*leadership, context.Context, *Q) (*A, error)) {
	var early *atomic.Pointer[leadership]
	switch {
	case replayCalls[method.Name]:
		early = &s.replayer
	case questionCalls[method.Name]:
		early = &s.asking
	}
	method.Handle(s.Net, whileLeading(s, early, answer))
}

// whileLeading takes who else may answer, before this node leads, or nil.
func whileLeading[Q, A any](
	s *Service, early *atomic.Pointer[leadership], answer func(*leadership, context.Context, *Q) (*A, error),
) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, request *Q) (reply *A, err error) {
		o := s.leadership.Load()
		if o == nil && early != nil {
			o = early.Load()
		}
		err = o.run(ctx, func(ctx context.Context, o *leadership) error {
			reply, err = answer(o, ctx, request)
			return err
		})
		return reply, err
	}
}

// query answers a method from the state alone.
func query[Q, A any](read func(*Q) (A, error)) func(*leadership, context.Context, *Q) (*A, error) {
	return func(_ *leadership, _ context.Context, request *Q) (*A, error) {
		reply, err := read(request)
		return &reply, err
	}
}

// current makes a query reflect all that was committed before it. A leader that
// was paused or cut off may not know yet that it has been replaced.
func current[Q, A any](query func(*leadership, context.Context, *Q) (*A, error)) func(*leadership, context.Context, *Q) (*A, error) {
	return func(o *leadership, ctx context.Context, request *Q) (*A, error) {
		if err := o.term.Barrier(ctx); err != nil {
			return nil, err
		}
		return query(o, ctx, request)
	}
}

// serveCommand answers a method by committing one command.
func serveCommand[Q any](s *Service, method rpc.Method[Q, control.None], command func(*Q) *state.Command) {
	serve(s, method, func(o *leadership, ctx context.Context, request *Q) (*control.None, error) {
		_, err := o.commit(ctx, command(request))
		return &control.None{}, err
	})
}
