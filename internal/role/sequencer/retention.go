package sequencer

import (
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

// keepTime advances log time by this process's monotonic clock, so that no
// change of the wall clock can age the log.
func (o *leadership) keepTime() leading.Task {
	last := time.Now()
	return func() error {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		// A record made during a longer gap would look older than it is.
		tick := &state.Command{Tick: &state.Tick{Elapsed: min(elapsed, upkeep.MaxTick), Retention: o.Retention()}, Clocks: o.clock.Record()}
		tick.Undated, tick.Tick.HostShare = !o.MayDate(), o.hostShare()
		_, err := o.Commit(o.Ctx, tick)
		return err
	}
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
func (o *leadership) watchRetention() leading.Task {
	var logged string
	return func() error {
		warning := retentionWarning(o.State.Summary())
		if warning != logged && warning != "" {
			o.Log.Warn(warning)
		}
		logged = warning
		return nil
	}
}
