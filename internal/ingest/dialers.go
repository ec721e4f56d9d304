package ingest

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// A dial gives up its slot after slotTime and carries on, so slow and dead hosts
// cannot hog the slots: at least 10,000 dials start each second.
const (
	dialSlots   = 1024
	redialSlots = 128
	slotTime    = 100 * time.Millisecond
	// deadDials a second and core take a few per cent of it, however many hosts are dead.
	deadDials = 100
)

// dialers lets hosts dial in the order in which they ask, which at first is
// busiest first. Hosts that keep failing queue apart.
type dialers struct {
	healthy, failing *semaphore.Weighted
	dead             *rate.Limiter
}

func newDialers() *dialers {
	perSecond := deadDials * runtime.GOMAXPROCS(0)
	return &dialers{semaphore.NewWeighted(dialSlots), semaphore.NewWeighted(redialSlots), rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// turn waits for a slot. Call done when the dial has ended.
func (d *dialers) turn(ctx context.Context, failing bool) (done func(), err error) {
	slots := d.healthy
	if failing {
		slots = d.failing
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { slots.Release(1) })
	timer := time.AfterFunc(slotTime, release)
	return func() { timer.Stop(); release() }, nil
}
