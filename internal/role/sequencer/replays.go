package sequencer

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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

// serveReplays begins after a second, unless the state may lack later redactions.
func (o *leadership) serveReplays() (stop func()) {
	ctx, end := context.WithCancel(o.ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		reader := &leadership{Service: o.Service, ctx: ctx, term: o.term, onlyReplays: true}
		if !reader.awaitCurrent() {
			return
		}
		reader.upkeep = reader.newUpkeep()
		reader.upkeep.Commit = func(*state.Command) (*state.Result, error) { return nil, control.ErrNotLeader }
		o.replayer.Store(reader)
		<-ctx.Done()
		o.replayer.Store(nil)
		reader.calls.Lock()
		defer reader.calls.Unlock()
	})
	return func() { end(); serving.Wait() }
}

// awaitCurrent is false for a restored state, and for one whose archive has a later history or later rulings.
func (o *leadership) awaitCurrent() bool {
	s := o.state.Summary()
	for len(s.View.Nodes) > 0 && wait.Sleep(o.ctx, time.Second) {
		if !o.state.Summary().View.Reached(model.OldestServed) {
			continue
		}
		if newest, err := o.newestArchived(o.ctx); err != nil && o.mayHaveArchive(s) {
			continue
		} else if later := o.archivedRulings(s); !later.Unread {
			return !newest.After(ownHistory(s)) && len(later.Rulings) == 0
		}
	}
	return false
}

func (s *Service) tellOfReplays(beat *control.Heartbeat, summary *state.Summary, reply *control.HeartbeatReply) {
	reader := s.replayer.Load()
	if reader == nil || s.Holds.Shown() == nil || !beat.Unled {
		return
	}
	status := s.raft.Status()
	reply.Term, reply.Leading, reply.Bounds, reply.Formed = reader.term.Number(), true, summary.Bounds, summary.Formed
	reply.Unbacked, reply.Seats = status.Unbacked, status.Seats
	reply.Halted, reply.Unfollowed = true, true
	reply.Starting = "only replays are served: " + s.Self.Addr + " is elected, and its /xrpc/_health says what it waits for"
}
