package wait

import (
	"context"
	"time"
)

var firstTick = time.Now()

// Tick is Sleep for a job that repeats. It ends at the next multiple of the interval since the process began, so the first wait can be
// shorter. Jobs whose intervals are multiples of 25 ms thus share their wake-ups, each of which costs more than such a job does.
func Tick(ctx context.Context, interval time.Duration) bool { return Sleep(ctx, UntilTick(interval)) }

// UntilTick is how long Tick would wait.
func UntilTick(interval time.Duration) time.Duration {
	return interval - (time.Since(firstTick)%interval+interval)%interval // a test's clock can be before the first
}
