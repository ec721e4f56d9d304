package extent

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// Of the bytes of live reads, one part in repeatShare may be fetched twice, and mostRepeated at once.
	repeatShare, mostRepeated = 20, 8 << 20
	// A store that has answered no live read for silentAfter has nothing on its way, so to ask another doubles nothing.
	silentAfter = 250 * time.Millisecond
)

// repeats bounds the bytes that a reader takes in twice to save time. Where its own link is full all reads are late,
// and to repeat them would keep it full for good (journal/after-a-loss.md). The zero value is ready, and safe for concurrent use.
type repeats struct {
	mu    sync.Mutex
	owed  int
	heard map[model.NodeID]time.Time
}

// answered takes the bytes that a store has brought for a live read.
func (r *repeats) answered(store model.NodeID, bytes int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard == nil {
		r.heard = map[model.NodeID]time.Time{}
	}
	r.owed, r.heard[store] = max(r.owed-bytes/repeatShare, 0), now
}

// allows reports whether a read that was put to a store at asked may go to another too, and charges for that.
func (r *repeats) allows(store model.NodeID, bytes int, asked, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed < mostRepeated {
		r.owed += bytes
		return true
	}
	return min(now.Sub(asked), now.Sub(r.heard[store])) >= silentAfter
}

// wasted charges for bytes that were sent ahead, and came too early or too late.
func (r *repeats) wasted(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = min(r.owed+bytes, max(r.owed, mostRepeated))
}

// hasSpare reports whether records may be sent ahead.
func (r *repeats) hasSpare() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.owed < mostRepeated/2
}
