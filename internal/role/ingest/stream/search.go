package stream

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Search is the rest of one for a host's lowest cursor. It goes on beside a live connection, which keeps the events that could expire meanwhile.
type Search struct {
	oldest
	seq     int64 // that the last question has brought
	refused bool
	framed  bool // it has had any answer
	found   bool
}

// Unfinished returns the search that the last Dial has given up for want of answers, or nil.
func (t *Tracker) Unfinished() *Search {
	if o := t.oldest; t.position.Cursor == 0 && o.asked == model.Live && o.enough != 0 {
		return &Search{oldest: oldest{lowest: o.lowest, enough: o.enough}.next()}
	}
	return nil
}

// Cursor is the next question.
func (s *Search) Cursor() int64 { return s.asked }

// Patience is how long that waits for an answer. A refusal comes sooner than an event, which only the last question needs.
func (s *Search) Patience(hurried bool) time.Duration {
	if hurried && !s.settled() {
		return SearchPatience / 4
	}
	return SearchPatience
}

// Frame takes a frame for that cursor, and reports whether more could help.
func (s *Search) Frame(ev *event.Event) (more bool) {
	s.seq, s.refused, s.framed = ev.Seq, s.refused || ev.Name == "OutdatedCursor", true
	return ev.Seq <= 0 && ev.Kind != event.Error
}

// Next ends a question, and reports whether there is another.
// With silenceWillDo, a lowest cursor that has no event yet is found too: a new live connection would begin after what comes meanwhile.
func (s *Search) Next(silenceWillDo bool) (more bool) {
	switch {
	case s.seq <= 0 && s.refused:
		s.oldest = s.afterRefusal()
	case s.settled():
		s.found = s.seq > 0 || silenceWillDo && !s.framed
		return false
	case s.seq > 0:
		s.oldest = s.afterEvent(s.seq)
	default:
		s.oldest = s.below()
	}
	s.seq, s.refused, s.framed = 0, false, false
	return s.asked != model.Live
}

// Finish reports whether a search has found a cursor, from which the next Dial then begins. Otherwise that is live.
func (t *Tracker) Finish(s *Search) (found bool) {
	if t.oldest.pending = false; s.found {
		t.oldest = s.oldest
	}
	return s.found
}
