package extent

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// Of the bytes that are read, one part in repeatShare may be fetched twice, and mostRepeated at once.
	repeatShare, mostRepeated = 20, 8 << 20
	// A store from which no part of an answer has come for so long has nothing on its way, so to ask another doubles nothing.
	silentAfter, bulkSilentAfter = 250 * time.Millisecond, 3 * time.Second
)

// repeats bounds the bytes that a reader takes in twice to save time. Where its own link is full all reads are late,
// and to repeat them would keep it full for good (journal/after-a-loss.md). The zero value is ready, and safe for concurrent use.
type repeats struct {
	mu    sync.Mutex
	owed  int
	heard map[model.NodeID]hearing
}

// hearing is when a store's answers were last seen to come, and the count of their parts then.
type hearing struct {
	at    time.Time
	parts uint64
}

// answered takes the bytes that a store has brought for a read.
func (r *repeats) answered(store model.NodeID, bytes int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = max(r.owed-bytes/repeatShare, 0)
	r.hear(store, hearing{now, r.heard[store].parts})
}

// hears takes the count of the parts of answers that have come from a store. Long answers that share a full link all end late, though their parts keep coming.
func (r *repeats) hears(store model.NodeID, parts uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if parts != r.heard[store].parts {
		r.hear(store, hearing{now, parts})
	}
}

func (r *repeats) hear(store model.NodeID, h hearing) {
	if r.heard == nil {
		r.heard = map[model.NodeID]hearing{}
	}
	r.heard[store] = h
}

// allows reports whether a read that was put to a store at asked may go to another too, and charges for that.
func (r *repeats) allows(store model.NodeID, bytes int, asked time.Time, silence time.Duration, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed < mostRepeated {
		r.owed += bytes
		return true
	}
	return min(now.Sub(asked), now.Sub(r.heard[store].at)) >= silence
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
