package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/followers"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

// replays answers the calls of edges from what is stored. A leader has one, and a voter that waits to make its jump has nothing else.
type replays struct {
	*leading.Term
	upkeep      *upkeep.Leader
	accounts    func(context.Context, *[]string) (*[]model.Account, error)
	followers   *followers.Register
	provisional bool // the jump is yet to come
}

func (p *replays) confirmBounds(context.Context, *control.None) (*control.Bounds, error) {
	bounds := p.upkeep.Offered(p.State.Summary().Bounds)
	unshown, err := p.State.UnshownAt(bounds.Trimmed)
	bounds.Unshown, bounds.Provisional = unshown, p.provisional
	return &bounds, err
}

func (p *replays) renewFollowers(ctx context.Context, heard *[]control.Follower) (*control.Bounds, error) {
	if err := p.followers.Note(time.Now(), *heard); err != nil {
		return nil, err
	}
	return p.confirmBounds(ctx, nil)
}

func (p *replays) listFollowers(context.Context, *control.None) (*control.FollowerList, error) {
	return new(p.followers.List(time.Now())), nil
}

// readOrder keeps a hole in the order from passing for a jump.
func (p *replays) readOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	if r.Wait > 0 && p.State.Summary().Bounds.Head <= r.After {
		waiting, cancel := context.WithTimeout(ctx, r.Wait)
		_ = p.Await(waiting, func(s *state.Summary) bool { return s.Bounds.Head > r.After }) // an empty reply says that it timed out
		cancel()
	}
	reply, err := p.upkeep.ReadOrder(ctx, r)
	if err != nil {
		return nil, err
	}
	if n := len(reply.Records); n > 0 {
		reply.Cuts = p.State.EntryEnds(r.After, reply.Records[n-1].Last())
	}
	return reply, reply.Check(r.After)
}

// Only the jump and new events need the time. A leader that waits for it serves what is stored, and changes nothing.
// Its state may be old, and a node learns that from the jump. So it leads only processes that have followed no other leader.

// serveOnlyReplays returns once a term of its own has ended. It makes no lookup.
func (s *Service) serveOnlyReplays(term *leading.Term) {
	stored := func(_ context.Context, dids *[]string) (*[]model.Account, error) {
		accounts, err := s.state.Accounts(*dids)
		return &accounts, err
	}
	s.onlyReplays.Store(&replays{Term: term, upkeep: s.newUpkeep(term), accounts: stored, followers: followers.NewRegister(time.Now()), provisional: true})
	<-term.Ctx.Done()
	s.onlyReplays.Store(nil)
	term.AwaitCalls()
}

func (s *Service) tellOfReplays(beat *control.Heartbeat, summary *state.Summary, reply *control.HeartbeatReply) {
	reader := s.onlyReplays.Load()
	if reader == nil || s.Holds.Shown() == nil || !beat.Unled {
		return
	}
	status := s.raft.Status()
	reply.Term, reply.Leading, reply.Bounds, reply.Formed = reader.Raft.Number(), true, summary.Bounds, summary.Formed
	reply.Unbacked, reply.Seats = status.Unbacked, status.Seats
	reply.Halted, reply.Unfollowed = true, true
	reply.Starting = "only replays are served: " + s.Self.Addr + " is elected, and its /xrpc/_health says what it waits for"
}
