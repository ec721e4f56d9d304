package upkeep

import (
	"time"

	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Age is that of the oldest event, or 0 if there is none.
func (l *Leader) Age(summary *state.Summary) time.Duration {
	if summary.Bounds.BeforeJumps(summary.Bounds.Head) <= summary.Bounds.Trimmed {
		return 0
	}
	return summary.Now - l.Oldest()
}
