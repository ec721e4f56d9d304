package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/role/ingest/stream"
)

// A dial gives up its slot after slotTime and carries on, so slow and dead hosts
// cannot hog the slots: at least 10,000 trusted dials start each second.
const (
	trustedSlots        = 1024
	doubtedSlotsPerCore = 32
	slotTime            = 100 * time.Millisecond
	// deadDials a second and core take a few per cent of it, however many hosts are dead.
	deadDials = 50
)

// dialers lets hosts dial in the order in which they ask, which at first is
// busiest first. Hosts of each standing queue apart, so none waits for a worse one.
type dialers [stream.Standings]dialQueue

type dialQueue struct {
	slots *semaphore.Weighted
	// With a penalty, a failed dial keeps its slot for all of slotTime. That caps
	// failures, while hosts that answer pass at full speed.
	penalty bool
	pace    *rate.Limiter
}

func newDialers(cores int) *dialers {
	var d dialers
	for standing := range d {
		d[standing] = dialQueue{semaphore.NewWeighted(int64(doubtedSlotsPerCore * cores)), true, rate.NewLimiter(rate.Inf, 0)}
	}
	d[stream.Trusted].slots, d[stream.Trusted].penalty = semaphore.NewWeighted(trustedSlots), false
	for _, standing := range []stream.Standing{stream.Lapsed, stream.Dead} {
		d[standing].pace = rate.NewLimiter(rate.Limit(deadDials*cores), deadDials*cores)
	}
	return &d
}

// turn waits for a slot. Call done when the dial has ended.
func (l *dialQueue) turn(ctx context.Context) (done func(failed bool), err error) {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { l.slots.Release(1) })
	timer := time.AfterFunc(slotTime, release)
	return func(failed bool) {
		if !failed || !l.penalty {
			timer.Stop()
			release()
		}
	}, nil
}
