package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A dial gives up its slot after slotTime and carries on, so slow and dead hosts
// cannot hog the slots: at least 10,000 dials start each second.
const (
	dialSlots   = 1024
	redialSlots = 128
	slotTime    = 100 * time.Millisecond
)

// dialers lets hosts dial in the order in which they ask, which at first is
// busiest first. Hosts that keep failing queue apart.
type dialers struct{ healthy, failing *semaphore.Weighted }

func newDialers() *dialers {
	return &dialers{semaphore.NewWeighted(dialSlots), semaphore.NewWeighted(redialSlots)}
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
