package stream

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// DoubtAfter is how long a connection that is in doubt may be silent before a second one asks the host.
const DoubtAfter = 5 * time.Second

// SearchPatience is short, since a silence only chooses the next question.
const SearchPatience = time.Second

// Doubt is what a connection leaves open for as long as it brings no event.
type Doubt uint8

const (
	// Sure: whatever follows the cursor will come.
	Sure Doubt = iota
	// Provisional: the connection began beyond the cursor, or may have. One that begins there must take its place.
	Provisional
	// Unanswered: the host has not repeated our last event. It may be slow, or have a new stream that is shorter than the old.
	Unanswered
)

// Plan is what to do about the present connection's silence, without ending it first.
type Plan struct {
	Doubt Doubt
	// Cursor is that of a connection which replaces it.
	Cursor int64
	// Searches says that the connection is only a question, and is simply ended after a silence of SearchPatience.
	Searches bool
	// Replays says that the host has once repeated an event, so that a hang-up loses none. Only TakeUnrepeated sets it.
	Replays bool

	epoch  uint32
	below  int64
	newest time.Time
	passed int64
}

// Plan holds until the next frame.
func (t *Tracker) Plan() Plan {
	switch cursor := t.position.Cursor; {
	case t.searches():
		return Plan{Doubt: Provisional, Searches: true}
	case cursor == 0 && t.oldest.asked != 0:
		return Plan{Cursor: t.oldest.asked}
	case t.dialled == model.Live && cursor == 0, !t.outdated.IsZero() && t.Echoes():
		return Plan{Doubt: Provisional, Cursor: cursor}
	case !t.outdated.IsZero():
		return Plan{Cursor: cursor}
	case !t.joined && (t.Echoes() || t.awaitsLandmark()):
		return Plan{Doubt: Unanswered, Cursor: t.echo(), epoch: t.position.Epoch, below: cursor, newest: t.dates.newestCommit(), passed: t.dates.passed}
	}
	return Plan{Cursor: t.echo()}
}

// ShowsRenumbering reports a commit, from the host's oldest on, that has an old seq and was made after all that we have read.
// Both of its dates must say so, and its rev be possible: one wrong rev would have a dropped backlog relayed.
func (p Plan) ShowsRenumbering(ev *event.Event, now time.Time) bool {
	return 0 < ev.Seq && ev.Seq < p.below && earlierDate(ev, now).After(p.newest)
}

// Renumbered has the next connection begin at the host's oldest event.
func (t *Tracker) Renumbered() { t.restart() }

// lookBack is how many seqs before the cursor a glance can begin, where a host that has gone back to a backup has its new events.
const lookBack = 1000

// NearCursor is the cursor for such a glance.
func (p Plan) NearCursor() int64 { return max(p.below-lookBack, 0) }

// noteUnrepeated comes before an event moves the cursor.
func (t *Tracker) noteUnrepeated(ev *event.Event) {
	if t.joined || t.awaitsLandmark() && ev.Seq == t.landmark.Seq {
		return
	}
	if plan := t.Plan(); plan.Doubt == Unanswered {
		plan.passed, plan.Replays = 0, t.echoed
		t.unrepeated = &plan
	}
}

// TakeUnrepeated returns, once, the plan of a connection that has gone on without the event that we know.
// That may have been erased from our stream, or never have been in this one.
func (t *Tracker) TakeUnrepeated() (plan *Plan) {
	plan, t.unrepeated = t.unrepeated, nil
	return plan
}
