package sequencer

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Only the jump and new events need the time and the archive. A leader that waits for them serves what is stored, and changes nothing.
// Its state may be old, and a node learns that from the jump. So it leads only processes that have followed no other leader.

// replayCalls are those that an edge needs, beside the order itself.
var replayCalls = map[string]bool{
	control.ConfirmBounds.Name: true, control.ListSegments.Name: true, control.ListRedactions.Name: true,
	control.QuietThrough.Name: true, control.Accounts.Name: true,
}

// After a shortStop a relay replays beside a silent archive, as it would have if it had run on.
// After a longer one it may well have a successor, whose redactions it lacks.
const shortStop = 10 * time.Minute

// serveReplays begins after a second. A restored state serves none, since it lacks the later redactions.
func (o *leadership) serveReplays() (stop func()) {
	ctx, end := context.WithCancel(o.ctx)
	var serving sync.WaitGroup
	if s := o.state.Summary(); len(s.View.Nodes) > 0 {
		serving.Go(func() { o.replayWhileCurrent(ctx, s) })
	}
	return func() { end(); serving.Wait() }
}

// replayWhileCurrent ends with ctx, or once the archive names a later history.
func (o *leadership) replayWhileCurrent(ctx context.Context, s *state.Summary) {
	ctx, end := context.WithCancel(ctx)
	reader := &leadership{Service: o.Service, ctx: ctx, term: o.term, onlyReplays: true}
	reader.upkeep = reader.newUpkeep()
	reader.upkeep.Commit = func(*state.Command) (*state.Result, error) { return nil, control.ErrNotLeader }
	for wait.Sleep(ctx, time.Second) {
		newest, err := o.newestArchived(ctx)
		if newest.After(ownHistory(s)) {
			break
		}
		if err == nil || !o.mayHaveArchive(s) {
			o.replayer.Store(reader)
			<-ctx.Done()
		} else if o.now().Sub(time.UnixMicro(s.Clocks.Micros)).Abs() < shortStop {
			o.replayer.Store(reader)
		}
	}
	end()
	o.replayer.Store(nil)
	reader.calls.Lock()
	defer reader.calls.Unlock()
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
