package network

import (
	"errors"
	"iter"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/trouble"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// firstDumpedSeq has as many digits as the public relay's seqs.
const firstDumpedSeq = 30_000_000_000

// Frames yields the commits of a scenario's load in order, numbered as a relay would. It opens no port and does not wait.
func Frames(s *scenario.Scenario, start time.Time) (iter.Seq[[]byte], error) {
	plan, err := layout.NewPlan(s, 1, trouble.Target)
	if err != nil {
		return nil, err
	}
	activity, anyFree := layout.NewActivity(plan.Layout, s, plan.Free)
	if !anyFree {
		return nil, errNoWriter
	}
	store := accounts.NewStore(s, plan, make([]string, plan.Hosts()), 0, nil)
	return func(yield func([]byte) bool) {
		seq, shape := uint64(firstDumpedSeq), store.Shape()
		for turn := range activity.Live() {
			var held frame.Frame
			shape.Luck = uint64(turn.Luck)
			store.Edit(plan.Home(turn.Account), turn.Account, func(session *accounts.Session) {
				session.Commit(accounts.Write{Label: accounts.Label{At: start.Add(turn.Due)}, Shape: shape, Hold: &held})
			})
			seq++
			if !yield(held.Append(nil, seq)) {
				return
			}
		}
	}, nil
}

var errNoWriter = errors.New("the misbehaviour leaves no account for the load: raise network.accounts")
