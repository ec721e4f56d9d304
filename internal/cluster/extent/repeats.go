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
	// A full link loses packets, and TCP then pauses. So each time that a silent store is heard again within waryFor,
	// a silence must be twice as long for that time, up to mostDoublings.
	waryFor, mostDoublings = 10 * time.Second, 2
)

// repeats bounds the bytes that a reader takes in twice to save time. Where its own link is full all reads are late,
// and to repeat them would keep it full for good (journal/after-a-loss.md). The zero value is ready, and safe for concurrent use.
type repeats struct {
	mu        sync.Mutex
	owed      int
	heard     map[model.NodeID]hearing
	doublings int
	mistaken  time.Time
}

// hearing is when a store's answers were last seen to come, and the count of their parts then.
type hearing struct {
	at     time.Time
	parts  uint64
	silent bool // a read has been repeated for that, since then
}

// answered takes the bytes that a store has brought for a read.
func (r *repeats) answered(store model.NodeID, bytes int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = max(r.owed-bytes/repeatShare, 0)
	r.hear(store, hearing{at: now, parts: r.heard[store].parts})
}

// hears takes the count of the parts of answers that have come from a store. Long answers that share a full link all end late, though their parts keep coming.
func (r *repeats) hears(store model.NodeID, parts uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if parts != r.heard[store].parts {
		r.hear(store, hearing{at: now, parts: parts})
	}
}

func (r *repeats) hear(store model.NodeID, h hearing) {
	if r.heard == nil {
		r.heard = map[model.NodeID]hearing{}
	}
	if last := r.heard[store]; last.silent && !h.silent && h.at.Sub(last.at) < waryFor {
		r.doublings, r.mistaken = min(r.doublings+1, mostDoublings), h.at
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
	if now.Sub(r.mistaken) > waryFor {
		r.doublings = 0
	}
	last := r.heard[store]
	if min(now.Sub(asked), now.Sub(last.at)) < silence<<r.doublings {
		return false
	}
	last.silent = true
	r.hear(store, last)
	return true
}

// isAnswering reports whether a store's answers have lately been seen to come.
func (r *repeats) isAnswering(store model.NodeID, silence time.Duration, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Sub(r.heard[store].at) < silence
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
