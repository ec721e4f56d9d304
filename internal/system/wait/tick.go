package wait

import (
	"context"
	"time"
)

var firstTick = time.Now()

// age is the time since the process began. A test's clock can be before that, and must not take its ticks from the real one.
func age() time.Duration {
	if since := time.Since(firstTick); since >= 0 {
		return since
	}
	return time.Duration(time.Now().UnixNano())
}

// Tick is Sleep for a job that repeats. It ends at the next multiple of the interval since the process began, so the first wait can be
// shorter. Jobs whose intervals are multiples of 25 ms thus share their wake-ups, each of which costs more than such a job does.
func Tick(ctx context.Context, interval time.Duration) bool { return Sleep(ctx, UntilTick(interval)) }

// Lull is Sleep for the pause of a job that has found nothing to do. It ends at the nearest tenth of a second
// since the process began, which shares the wake-up. A shorter pause is left as it is.
func Lull(ctx context.Context, pause time.Duration) bool {
	const grain = 100 * time.Millisecond
	if pause < grain {
		return Sleep(ctx, pause)
	}
	now := age()
	return Sleep(ctx, (now+pause).Round(grain)-now)
}

// UntilTick is how long Tick would wait.
func UntilTick(interval time.Duration) time.Duration { return interval - age()%interval }
