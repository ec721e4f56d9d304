// Package upkeep decides what the stores do next for the retention window: which
// events become a segment, what is archived, and how redacted events are erased.
// It does no I/O and reads no clock.
package upkeep

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// NoEnd is above every seq.
const NoEnd model.Seq = math.MaxInt64

// State is what the decisions rest on. A *state.Machine is one.
type State interface {
	Summary() *state.Summary
	Catalog() state.Catalog
	EachSegment(after model.Seq, visit func(*model.Segment) bool)
}

// FirstGap returns the first run of seqs above rewritten that no draft covers.
func FirstGap(rewritten model.Seq, drafts []state.Draft) (after, until model.Seq) {
	after = rewritten
	for _, d := range drafts {
		if d.After > after {
			return after, d.After
		}
		after = max(after, d.Last)
	}
	return after, NoEnd
}

// Cut finds where a segment ends.
type Cut struct {
	Segment   model.Segment // empty at first, and for as long as no event is due
	Until     model.Seq
	Now, Span time.Duration
	Room      int64 // in bytes of payloads

	payload model.Location
}

// Add takes the next order records, and reports whether the segment could take more.
func (c *Cut) Add(records []model.OrderRecord) (more bool) {
	s := &c.Segment
	for _, r := range records {
		if s.Last == s.After {
			s.FirstTime = r.Time
		}
		// The newest events stay for a third of the span, for edges that are a little behind.
		due := c.Now-s.FirstTime >= c.Span+c.Span/3
		if !due || r.Time-s.FirstTime >= c.Span || r.First > c.Until || (c.Room <= 0 && s.Last > s.After) {
			return false
		}
		if r.Location != c.payload {
			c.Room -= int64(r.Location.Length)
		}
		c.Room -= int64(len(r.Inline))
		s.Last, s.LastTime, c.payload = r.Last(), r.Time, r.Location
	}
	return len(records) > 0
}
