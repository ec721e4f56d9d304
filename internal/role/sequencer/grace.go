package sequencer

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

// trimGrace is how long expired events stay readable for those who have begun. A
// replay from the oldest event needs that head start while its connection gathers speed.
func trimGrace(retention time.Duration) time.Duration { return min(retention/2, 30*time.Second) }

// offered returns the bounds within which a new stream may start.
func (l *orderLog) offered(held control.Bounds) control.Bounds {
	if expired := l.expired.Load(); expired != nil && expired.seq > held.Trimmed {
		held.Trimmed, held.TrimmedMicros = min(expired.seq, held.Head), expired.micros
	}
	return held
}
