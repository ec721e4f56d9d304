package sequencer

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A listed account costs every voter about as much as a commit does, and no event waits for it.
// So first sweeps go the slower, the faster the feed runs (journal/sweeps.md).
const (
	// listedTimesFeed is the most that the two rates may make, multiplied: 20,000 accounts a second beside 20,000 events.
	listedTimesFeed = 4e8
	// mostFeedRate keeps sweeps going through the fastest drain.
	mostFeedRate   = 80_000
	feedRateSample = time.Second
)

// listingPace is safe for concurrent use.
type listingPace struct {
	mu       sync.Mutex
	sampled  time.Time
	head     model.Seq // when it was sampled
	feedRate float64
	free     time.Time // when the next page may go
}

// turn returns how long a page of some accounts must wait.
func (p *listingPace) turn(accounts int, head model.Seq, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sampled.IsZero() {
		p.sampled, p.head = now, head
	} else if elapsed := now.Sub(p.sampled); elapsed >= feedRateSample {
		p.feedRate = min(float64(head-p.head)/elapsed.Seconds(), mostFeedRate)
		p.sampled, p.head = now, head
	}
	pause := max(p.free.Sub(now), 0)
	p.free = now.Add(pause + time.Duration(float64(accounts)*p.feedRate/listedTimesFeed*float64(time.Second)))
	return pause
}
