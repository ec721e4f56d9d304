package narrow

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/system/machine"
)

const (
	// Requests to a bucket compute outside any slot, for a tenth of a millisecond, so they are paced. Above the least pace they take only
	// what is spare: it rises while the process uses less than roomy of its cores, and falls above crowded.
	leastReadsPerCore, mostReadsPerCore = 1000, 6000
	roomy, crowded                      = 0.7, 0.8
	// Amazon always takes 5,500 a second. Any bucket may take more, so the pace rises until it meets with refusals.
	safeReads, burstReads = 5000, 16
	// Each read has a fee, and anyone can cause them. So those above the least pace must have been saved, from up to savedTime of it.
	savedTime = 10 * time.Minute
	// The pace changes once in a paceStep, and does not rise for paceRest after a detour.
	paceStep, paceRest = 100 * time.Millisecond, 10 * time.Second
	paceRise, paceFall = 1.07, 0.8
)

// gauges only rise.
type gauges struct {
	detours uint64        // of the bucket
	busy    time.Duration // the process's CPU time, for each core
}

// tempo decides how many reads a second a bucket gets. It is high only while it is used, so a burst opens its connections gradually.
type tempo struct {
	least, most, now float64
	saved            float64 // reads

	stepAt, troubledAt time.Time
	reads              int // since stepAt
	gauges                 // at stepAt
}

func newTempo(cores int) tempo {
	least := float64(min(leastReadsPerCore*cores, safeReads))
	return tempo{least: least, most: float64(mostReadsPerCore * cores), now: least}
}

// note takes a read. It reports whether the pace may have changed.
func (t *tempo) note(now time.Time, measure func() gauges) bool {
	elapsed := now.Sub(t.stepAt)
	t.reads++
	if elapsed < paceStep {
		return false
	}
	found := measure()
	t.saved = min(t.saved+t.least*elapsed.Seconds()-float64(t.reads), t.least*savedTime.Seconds())
	switch used, busy := float64(t.reads)/elapsed.Seconds(), float64(found.busy-t.busy)/float64(elapsed); {
	case t.saved <= 0:
		t.now = t.least
	case found.detours != t.detours && elapsed < paceRest:
		t.now, t.troubledAt = t.now*paceFall, now
	case busy > crowded && elapsed < paceRest:
		t.now *= paceFall
	case used < t.now/2:
		t.now *= math.Pow(paceFall, elapsed.Seconds())
	case used > t.now*paceFall && busy < roomy && now.Sub(t.troubledAt) > paceRest:
		t.now *= paceRise
	}
	t.now, t.stepAt, t.reads, t.gauges = min(max(t.now, t.least), t.most), now, 0, found
	return true
}

// pace keeps reads to a tempo. It is safe for concurrent use.
type pace struct {
	limiter *rate.Limiter
	measure func() gauges

	mu    sync.Mutex
	tempo tempo
}

func newPace(detours func() uint64) *pace {
	t := newTempo(machine.Cores())
	return &pace{limiter: rate.NewLimiter(rate.Limit(t.now), burstReads), tempo: t, measure: func() gauges {
		return gauges{detours(), machine.CPUTime() / time.Duration(machine.Cores())}
	}}
}

// wait returns at once for a nil pace.
func (p *pace) wait(ctx context.Context) error {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	if p.tempo.note(time.Now(), p.measure) {
		p.limiter.SetLimit(rate.Limit(p.tempo.now))
	}
	p.mu.Unlock()
	return p.limiter.Wait(ctx)
}
