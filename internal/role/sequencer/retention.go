package sequencer

import (
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// retention is the state's. A voter's longer one counts also before the state has heard of it.
func (o *leadership) retention() time.Duration {
	summary := o.state.Summary()
	return max(o.Self.Retention, summary.Retention.Kept, votersRetention(summary.View))
}

func votersRetention(view *model.View) (longest time.Duration) {
	for _, n := range view.Nodes {
		if n.Voter {
			longest = max(longest, n.Retention)
		}
	}
	return longest
}

func retentionWarning(summary *state.Summary) string {
	r := summary.Retention
	if r.Lower == 0 {
		return ""
	}
	return fmt.Sprintf("the retention falls from %v to %v within %v, and older events are then deleted: to keep them, start a voter with the longer --retention",
		r.Kept, r.Lower, (ledger.RetentionDelay - r.Stood + time.Minute - 1).Truncate(time.Minute))
}

// watchRetention logs each change of that warning.
func (o *leadership) watchRetention() func() error {
	var logged string
	return func() error {
		warning := retentionWarning(o.state.Summary())
		if warning != logged && warning != "" {
			o.Log.Warn(warning)
		}
		logged = warning
		return nil
	}
}
