// Package leading is what every job of a leader is given: the state, the log, the time, and the end of the term.
// It decides nothing. docs/architecture.md lists the jobs, and the order of their locks.
package leading

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/clock"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

// Term is this node's time as leader. All that a job holds is lost with it. It is safe for concurrent use.
type Term struct {
	Ctx      context.Context // ends with the term
	Raft     *consensus.Term
	Self     model.Node
	State    *state.Machine
	Voters   func() []consensus.Member
	Contacts *liveness.Monitor
	Net      *rpc.Network
	Control  *control.Client
	Holds    *hold.Board
	Log      *slog.Logger

	// Package timekeeper sets Clock, and closes Dated once events may be dated by it.
	Clock clock.Clock
	Dated chan struct{}

	// BarrierWithBeat is Raft's Barrier for a call that is in no hurry. It costs no message while there are beats.
	BarrierWithBeat func(context.Context) error

	// calls is held for reading by each call, so that the state is not closed under one.
	calls sync.RWMutex
}

// Proposal is a command on its way through the log.
type Proposal struct {
	Entry   *consensus.Proposal
	command *state.Command
}

// Propose appends a command. Commands apply in the order of the calls.
func (t *Term) Propose(c *state.Command) Proposal {
	c.At = t.Now()
	return Proposal{t.Raft.Propose(c.Encode(), c), c}
}

// Wait returns once the command is applied, or the term is over.
func (p Proposal) Wait(ctx context.Context) (*state.Result, error) {
	if err := p.Entry.Wait(ctx); err != nil {
		return nil, control.ErrNotLeader
	}
	return &p.command.Result, p.command.Result.Err
}

// Commit proposes a command and waits for it. One that may be dated waits for the time first.
func (t *Term) Commit(ctx context.Context, c *state.Command) (*state.Result, error) {
	if c.Conclude != nil || c.Identities != nil || c.MayAnnounce() {
		if err := t.AwaitClock(ctx); err != nil {
			return nil, err
		}
	}
	if c.RemoveNode != nil {
		defer t.Contacts.Forget(c.RemoveNode.ID)
	}
	t.attachAct(ctx, c)
	return t.Propose(c).Wait(ctx)
}

// Await returns once the state satisfies a condition, or with ctx's error.
func (t *Term) Await(ctx context.Context, ready func(*state.Summary) bool) error {
	for summary := t.State.Summary(); !ready(summary); summary = t.State.Summary() {
		if _, err := wait.Receive(ctx, summary.Outdated); err != nil {
			return err
		}
	}
	return nil
}

// Serve runs a call under a context that also ends with the term.
func (t *Term) Serve(ctx context.Context, call func(context.Context) error) error {
	if !t.calls.TryRLock() {
		return control.ErrNotLeader
	}
	defer t.calls.RUnlock()
	if t.Ctx.Err() != nil {
		return control.ErrNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.Ctx, cancel)()
	err := call(ctx)
	if err != nil && (t.Ctx.Err() != nil || errors.Is(err, consensus.ErrTermOver)) {
		return control.ErrNotLeader
	}
	return err
}

// AwaitCalls returns once no call is running. Those that come meanwhile are refused.
func (t *Term) AwaitCalls() {
	t.calls.Lock()
	defer t.calls.Unlock()
}

// Roll says which nodes are heard now.
func (t *Term) Roll() liveness.Roll { return t.Contacts.Roll(time.Now()) }

// Now dates commands, and so events and jumps.
func (t *Term) Now() time.Time {
	now, _ := t.Clock.Now(time.Now())
	return now.UTC()
}

// MayDate reports whether the time is known.
func (t *Term) MayDate() bool {
	select {
	case <-t.Dated:
		return true
	default:
		return false
	}
}

// AwaitClock comes before whatever dates an event, judges a rev or makes a jump.
func (t *Term) AwaitClock(ctx context.Context) error {
	if t.MayDate() {
		return nil
	}
	_, err := wait.Receive(ctx, t.Dated)
	return err
}

// answerTime is ample for a node to give its id.
const answerTime = 3 * time.Second

// Runs reports whether a store that has not joined answers at its address, as one does while it opens a large disk.
func (t *Term) Runs(ctx context.Context, store model.AwaitedStore) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	id, err := control.WhoIsThere.Call(ctx, t.Net, store.Addr, &control.None{})
	return err == nil && *id == store.ID
}
