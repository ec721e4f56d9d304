package directory

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/outside/directory/budget"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// The public directory allows 500 requests for /export in five minutes. These make at most 496.
	exportRate   = 1.55 // a second
	burstSeconds = 20
	requestCost  = 100 * time.Second / (100 * exportRate)
	// That limit is slow to show, and to pass. Four relays can share it.
	exportRecovery, leastExportRate = 5 * time.Minute, exportRate / 4

	exportEcho = 6 * time.Second
	// With less than lowShare of the burst, as after a refusal, no request comes early.
	lowShare = 0.25
	// So many are left to a new leader in any case, and may follow the last cursor that is stored.
	failoverRequests, uncountedRequests = 3, 1
)

// limit keeps the requests for one server's /export within a rate. It is safe for concurrent use.
type limit struct {
	turns     *rate.Limiter
	unlimited atomic.Bool  // until the server shows that it has a limit
	importing atomic.Int32 // requests that wait for a spare turn

	mu   sync.Mutex
	rate budget.Rate
}

// newLimit takes a rate of 0 for the default. Only the operator can say that there is no limit.
func newLimit(perSecond float64, unlimited bool) *limit {
	most := cmp.Or(perSecond, exportRate)
	l := &limit{
		turns: rate.NewLimiter(rate.Limit(most), max(int(most*burstSeconds), failoverRequests+uncountedRequests)),
		rate:  budget.Rate{Most: most, Least: leastExportRate, Recovery: exportRecovery, Longest: 8 * exportRecovery, Echo: exportEcho},
	}
	l.unlimited.Store(unlimited && perSecond == 0)
	return l
}

func (l *limit) limited() bool { return !l.unlimited.Load() }

// most returns the requests a second that may be made at present.
func (l *limit) most() float64 {
	if !l.limited() {
		return math.Inf(1)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	most := l.rate.At(time.Now())
	l.turns.SetLimit(rate.Limit(most))
	return most
}

// refused takes a 429, and reports whether that has lowered the rate.
func (l *limit) refused() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unlimited.Swap(false) {
		l.rate.Impose(time.Now())
		return true
	}
	l.spendDownTo(lowShare * l.burst())
	return l.rate.Refused(l.rate.Most, time.Now())
}

// scaled returns what a time between requests at the default rate is at the present one.
func (l *limit) scaled(gap time.Duration) time.Duration {
	return time.Duration(float64(gap) * (exportRate / l.most()))
}

// take returns when a request is within the limit.
func (l *limit) take(ctx context.Context) error {
	if math.IsInf(l.most(), 1) {
		return nil
	}
	return l.turns.Wait(ctx)
}

// charge counts a request that waits for no turn.
func (l *limit) charge() { l.turns.Reserve() }

// spares reports whether so many requests could be made at once.
func (l *limit) spares(requests float64) bool { return !l.limited() || l.turns.Tokens() >= requests }

// keeps reports whether such a share of the burst is left.
func (l *limit) keeps(share float64) bool { return l.spares(share * l.burst()) }

func (l *limit) burst() float64 { return float64(l.turns.Burst()) }

// untilTurn is how long a request would have to wait.
func (l *limit) untilTurn() time.Duration {
	if l.spares(1) {
		return 0
	}
	return l.scaled(time.Duration((1 - l.turns.Tokens()) * float64(requestCost)))
}

// rested is as cursor.Rested.
func (l *limit) rested() int64 {
	if !l.limited() {
		return 0
	}
	spent := l.burst() - l.turns.Tokens() + uncountedRequests
	return time.Now().Add(l.scaled(time.Duration(spent * float64(requestCost)))).UnixMilli()
}

// inherit takes over what an earlier reader has spent of the burst, but for the few requests that a failover needs.
func (l *limit) inherit(rested int64) {
	l.spendDownTo(max(failoverRequests, l.burst()-time.Until(time.UnixMilli(rested)).Seconds()*float64(l.turns.Limit())))
}

func (l *limit) spendDownTo(left float64) {
	if spent := int(math.Ceil(l.turns.Tokens() - left)); spent > 0 {
		l.turns.AllowN(time.Now(), spent)
	}
}

// awaitTurn returns when a request is within the limit, unless the server has asked for a pause.
func (x *exporter) awaitTurn(ctx context.Context) error {
	if err := x.pause.admit(); err != nil {
		return err
	}
	return x.take(ctx)
}

// awaitSpareTurn leaves nearly all of the burst alone, since events go first.
func (x *exporter) awaitSpareTurn(ctx context.Context) error { return x.awaitTurnAt(ctx, x.burst()-2) }

// awaitTurnAt takes a turn once so many requests could be made at once.
func (x *exporter) awaitTurnAt(ctx context.Context, requests float64) error {
	x.importing.Add(1)
	defer x.importing.Add(-1)
	for !x.spares(requests) && wait.Sleep(ctx, x.scaled(pollGap/4)) {
	}
	return x.awaitTurn(ctx)
}

// ChargeProbe counts another node's Probe.
func (c *Client) ChargeProbe() {
	for _, x := range c.exporters {
		x.charge()
	}
}

// PollsRarely reports that the rate for /export is no higher than the default.
func (c *Client) PollsRarely() bool { return c.exporters[0].most() <= exportRate }
