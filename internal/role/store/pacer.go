package store

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/extent"
)

const (
	// The floor, in bytes a second, is above the feed's peak, so that a consumer
	// can catch up from a single store.
	bulkFloor   = 48 << 20
	bulkCeiling = 4 << 30

	// Syncs are slow if they take this long on average over a period, and twice what
	// they do without bulk work. Any disk has single slow ones.
	slowSync = 6 * time.Millisecond
	// The rate changes at most once in a period.
	pacePeriod = 100 * time.Millisecond
	paceGrowth = 1.1
)

// pace decides how fast history and re-replication may use the disk. It halves what they
// get while live syncs are slow, and otherwise lets it grow.
type pace struct {
	rate     float64       // bytes a second
	baseline time.Duration // moving average of syncs without bulk work
	since    time.Time     // the start of the period
	bytes    int           // bulk work in the period
	syncs    int           // in the period
	syncing  time.Duration // their total
	active   int           // pieces of bulk work under way
	lastBulk time.Time
}

func (p *pace) synced(took time.Duration, now time.Time) {
	if p.active == 0 && now.Sub(p.lastBulk) > took+pacePeriod {
		p.baseline += (took - p.baseline) / 16
	} else {
		p.syncs, p.syncing = p.syncs+1, p.syncing+took
	}
}

func (p *pace) began(now time.Time) {
	if p.active == 0 && now.Sub(p.lastBulk) > 2*pacePeriod { // the last period ended long ago
		p.startPeriod(now)
	}
	p.active++
}

func (p *pace) ended(bytes int, now time.Time) {
	p.active--
	p.bytes, p.lastBulk = p.bytes+bytes, now
	elapsed := now.Sub(p.since)
	if elapsed < pacePeriod {
		return
	}
	if p.syncing > time.Duration(p.syncs)*max(slowSync, 2*p.baseline) {
		p.rate = min(p.rate, float64(p.bytes)/elapsed.Seconds()) / 2
	} else {
		p.rate *= paceGrowth
	}
	p.rate = min(max(p.rate, bulkFloor), bulkCeiling)
	p.startPeriod(now)
}

func (p *pace) startPeriod(now time.Time) { p.since, p.bytes, p.syncs, p.syncing = now, 0, 0, 0 }

// pacer holds bulk work to the pace. It is safe for concurrent use.
type pacer struct {
	limiter *rate.Limiter

	mu   sync.Mutex
	pace pace
}

func newPacer() *pacer {
	return &pacer{
		limiter: rate.NewLimiter(bulkCeiling, extent.ReadSize),
		pace:    pace{rate: bulkCeiling},
	}
}

func (p *pacer) observeSync(took time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pace.synced(took, now)
}

// do runs work, and then waits until the bytes that it reports are paid for.
func (p *pacer) do(ctx context.Context, work func() (int, error)) error {
	p.mu.Lock()
	p.pace.began(time.Now())
	p.mu.Unlock()

	n, err := work()

	p.mu.Lock()
	p.pace.ended(n, time.Now())
	p.limiter.SetLimit(rate.Limit(p.pace.rate))
	p.mu.Unlock()
	if err != nil {
		return err
	}
	return waitBytes(ctx, p.limiter, n)
}

// waitBytes is WaitN for amounts that may exceed the burst.
func waitBytes(ctx context.Context, limiter *rate.Limiter, n int) error {
	for ; n > 0; n -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(n, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
