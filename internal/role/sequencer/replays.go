package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Only the jump and new events need the time. A leader that waits for it serves what is stored, and changes nothing.
// Its state may be old, and a node learns that from the jump. So it leads only processes that have followed no other leader.

// replayCalls are those that an edge needs, beside the order itself.
var replayCalls = map[string]bool{
	control.ConfirmBounds.Name: true, control.ListSegments.Name: true, control.ListRedactions.Name: true,
	control.QuietThrough.Name: true, control.Accounts.Name: true,
}

// replayUntil serves replays until ready returns, unless that is at once, or the state is known to have been left behind.
func (o *leadership) replayUntil(ready func(context.Context) error) error {
	ctx, end := context.WithCancel(o.ctx)
	ended := make(chan struct{})
	defer func() { end(); <-ended }()
	go func() {
		defer close(ended)
		if !o.awaitSameHistory(ctx) {
			return
		}
		reader := &leadership{Service: o.Service, ctx: ctx, term: o.term}
		reader.upkeep = reader.newUpkeep()
		reader.upkeep.Commit = func(*state.Command) (*state.Result, error) { return nil, control.ErrNotLeader }
		o.replayer.Store(reader)
		<-ctx.Done()
		o.replayer.Store(nil)
		reader.calls.Lock()
		defer reader.calls.Unlock()
	}()
	return ready(o.ctx)
}

// awaitSameHistory is false for a restored state, and for one whose archive names a later history. Either may lack redactions.
func (o *leadership) awaitSameHistory(ctx context.Context) bool {
	s := o.state.Summary()
	for len(s.View.Nodes) > 0 && wait.Sleep(ctx, time.Second) {
		if newest, err := o.newestArchived(ctx); err == nil || !o.mayHaveArchive(s) {
			return !newest.After(ownHistory(s))
		}
	}
	return false
}

func (s *Service) tellOfReplays(beat *control.Heartbeat, summary *state.Summary, reply *control.HeartbeatReply) {
	reader, waits := s.replayer.Load(), s.Holds.Shown()
	if reader == nil || waits == nil || !beat.Unled {
		return
	}
	status := s.raft.Status()
	reply.Term, reply.Leading, reply.Bounds, reply.Formed = reader.term.Number(), true, summary.Bounds, summary.Formed
	reply.Unbacked, reply.Seats = status.Unbacked, status.Seats
	reply.Halted, reply.Unfollowed = true, true
	reply.Starting = "only replays are served: " + s.Self.Addr + " is elected, and says that " + waits.Error()
}
