package stream

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// gallop is how fast the search's steps grow, until the host calls one of them future.
const gallop = 8

// End looks for the seq of a host's newest event, by asking for one cursor after another. It believes only
// what the host sends: a silence chooses the next question, and settles nothing. The zero value is ready.
type End struct {
	// Seen is the position after the highest event that the host has sent, with no epoch.
	Seen model.StreamPosition
	// Micros is the time on that event, or 0.
	Micros int64
	// Known is a seq that the host has shown before the search, and may have erased since.
	Known int64

	reached  int64 // a seq that is known to exist, or to have expired
	beyond   int64 // the lowest cursor that was called future, or 0
	within   int64 // the highest that was not
	asked    int64
	step     int64
	begun    bool
	answered bool
	gaveUp   bool
	silences int // in a row
	live     bool
}

// Found returns a seq that the host has given out, and beyond which it had none when the search began.
func (e *End) Found() (model.StreamPosition, bool) {
	switch {
	case e.live || e.beyond > 0 && e.Seen.Cursor >= e.beyond-1:
		return e.Seen, true
	case e.beyond > 0 && e.within >= e.beyond-1 && (e.reached >= e.beyond-1 || e.Known == e.beyond-1):
		return model.StreamPosition{Cursor: e.beyond - 1}, true
	}
	return model.StreamPosition{}, false
}

// Next returns the cursor to ask for, after the frames for the last one. That is model.Live once cursors
// get no answer, and more is false when there is nothing left to ask.
func (e *End) Next() (cursor int64, more bool) {
	if e.asked != e.beyond && !e.gaveUp {
		e.within = max(e.within, e.asked)
	}
	if _, found := e.Found(); found || e.asked == model.Live {
		return 0, false
	}
	e.silences++
	if e.answered {
		e.silences = 0
	}
	switch reached := e.reached; {
	case !e.begun:
		e.begun, e.silences = true, 0
	case e.gaveUp || e.silences > 1 || e.silences == 1 && e.asked+1 == e.beyond || e.step > maxSeq || reached > maxSeq:
		e.asked = model.Live
	case e.silences == 1: // as at the newest event
		e.asked++
	case e.beyond > 0:
		e.asked = min(reached+(e.beyond-1-reached)/2, e.beyond-1)
	default:
		e.step = max(1, e.step*gallop)
		e.asked = reached + e.step
	}
	e.answered = false
	return e.asked, true
}

// maxSeq lies far above the protocol's 2^53, and leaves room for a step.
const maxSeq = 1 << 59

// GiveUp has the search go on with a live connection. The last cursor may not have reached the host.
func (e *End) GiveUp() { e.gaveUp = true }

// Frame takes a frame for the last cursor, and reports whether more could help.
func (e *End) Frame(ev *event.Event) (more bool) {
	switch {
	case ev.Kind == event.Error && ev.Name == "FutureCursor" && e.asked > 0:
		e.beyond, e.answered = min(cmp.Or(e.beyond, e.asked), e.asked), true
		return false
	case ev.Name == "OutdatedCursor" && e.asked >= 0: // an event after that cursor has expired
		e.reached, e.answered = max(e.reached, e.asked+1), true
	case ev.Seq > 0:
		e.live = e.asked == model.Live && ev.Seq > e.Seen.Cursor // a host may take no cursor for 0
		if ev.Seq > e.Seen.Cursor {
			e.Seen = model.StreamPosition{Cursor: ev.Seq, Digest: model.DigestOf(ev)}
			e.Micros = max(ev.Time.UnixMicro(), 0)
		}
		e.reached, e.answered = max(e.reached, ev.Seq), e.answered || ev.Seq > e.asked
	}
	_, found := e.Found()
	return !found && (e.asked != model.Live || ev.Seq <= 0)
}
