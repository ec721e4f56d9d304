package consensus

import (
	"cmp"
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Term is one spell of this node as leader. It is safe for concurrent use.
type Term struct {
	node   *Node
	number uint64
	ctx    context.Context
	end    context.CancelCauseFunc
}

// Lead waits until this node leads a new term, and has applied all earlier entries.
func (n *Node) Lead(ctx context.Context) (*Term, error) { return await(ctx, n, n.terms) }

func (n *Node) followTerm(number uint64) {
	if n.term != nil && n.term.number != number {
		select {
		case <-n.terms:
		default:
		}
		n.term.end(ErrTermOver)
		n.term = nil
	}
	if n.term == nil && number != 0 {
		ctx, end := context.WithCancelCause(context.Background())
		n.term = &Term{node: n, number: number, ctx: ctx, end: end}
		n.terms <- n.term
	}
}

// Number rises from term to term, across all nodes.
func (t *Term) Number() uint64 { return t.number }

// Context ends with the term.
func (t *Term) Context() context.Context { return t.ctx }

// Proposal is an entry on its way to the state machine.
type Proposal struct {
	term  *Term
	entry core.Proposal
	done  chan struct{}
	err   error
}

// Propose appends data to the log, in the order of the calls, and does not wait.
// If a proposal is dropped the term ends, so no later one commits without it.
// Data must not be empty, nor be modified afterwards.
func (t *Term) Propose(data []byte, local any) *Proposal {
	p := &Proposal{term: t, done: make(chan struct{})}
	p.entry = core.Proposal{Data: data, Local: local, Done: func(err error) {
		p.err = err
		close(p.done)
	}}
	t.node.proposals.Put(p)
	return p
}

func (n *Node) propose(proposals []*Proposal) {
	for len(proposals) > 0 {
		term := proposals[0].term
		var entries []*core.Proposal
		for ; len(proposals) > 0 && proposals[0].term == term; proposals = proposals[1:] {
			entries = append(entries, &proposals[0].entry)
		}
		n.core.Propose(term.number, entries...)
	}
}

// Done is closed once Wait would not wait.
func (p *Proposal) Done() <-chan struct{} { return p.done }

// Wait returns nil once the entry is applied on this node, and ErrTermOver if its
// outcome is unknown. After either, the machine does not touch the local value.
func (p *Proposal) Wait(ctx context.Context) error {
	if _, err := await(ctx, p.term.node, p.done); err != nil {
		return err
	}
	return p.err
}

// Barrier returns once a quorum has confirmed the term after the call began, and
// all that was committed then is applied.
func (t *Term) Barrier(ctx context.Context) error {
	result := make(chan error, 1)
	t.node.events.Put(func() { t.node.core.Barrier(t.number, func(err error) { result <- err }) })
	outcome, err := await(ctx, t.node, result)
	return cmp.Or(err, outcome)
}

// Roll returns which voters vouch for this leader's log.
func (t *Term) Roll(ctx context.Context) (core.Roll, error) {
	return ask(ctx, t.node, func() (core.Roll, error) { return t.node.core.Roll(t.number) })
}

// Behind returns the voters that could not help to commit an entry now.
func (t *Term) Behind(ctx context.Context) ([]model.NodeID, error) {
	return ask(ctx, t.node, func() ([]model.NodeID, error) { return t.node.core.Behind(), nil })
}

// Settle says that the log now allows for whatever was lost before this term. Those who then hold it can vouch for a later one.
func (t *Term) Settle() { t.node.events.Put(func() { t.node.core.Settle(t.number) }) }

// Reconfigure takes one step toward a group of exactly these voters, if there is
// a safe one, and does not wait. A node joins as a learner and votes once it has
// caught up. Then others leave; the leader hands over rather than remove itself.
func (t *Term) Reconfigure(ctx context.Context, want []Member) (done bool, err error) {
	return ask(ctx, t.node, func() (bool, error) { return t.node.core.Reconfigure(t.number, want) })
}

// HandOver returns once leadership has gone to one of some voters or, with none, to any other. It fails
// at once if none is fit to take it. For the only voter it does nothing. The reason is logged.
func (t *Term) HandOver(ctx context.Context, why string, among ...model.NodeID) error {
	for {
		if done, err := ask(ctx, t.node, func() (bool, error) { return t.node.core.HandOver(why, among...) }); done || err != nil {
			return err
		}
		time.Sleep(core.TickInterval / 4)
	}
}
