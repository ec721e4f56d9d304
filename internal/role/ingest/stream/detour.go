package stream

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file gets past an event at which a host cuts every replay. The cursor passes it only once a later cursor has brought
// the same event again and again, with a cut at its own each time in between. So a host loses nothing if it is down,
// cuts connections at random, or can send only live events for now.

const (
	// After fewCuts, the event may lie in the overlap, and a shorter one costs nothing.
	fewCuts = 3
	// cutsPatience is how long the host may mend itself before anything is passed over.
	cutsPatience = time.Minute
	// Random cuts give so many confirmations in a row at most once in 65,000 searches.
	confirmations = 8
)

// detour is a run of connections that the host has cut before they came any further.
type detour struct {
	at    model.StreamPosition
	since time.Time
	cuts  int

	step      detourStep
	search    oldest     // for the lowest cursor that is not cut
	first     model.Mark // the event that this has brought
	confirmed int        // how often it has come again
}

// detourStep is what the next connection, or the present one, is for.
type detourStep uint8

const (
	asUsual detourStep = iota
	shortOverlap
	noOverlap
	searching
	interlude // as usual, since the last question has taken long and the host may be well again
	onceMore  // with no overlap, after the search
	confirming
)

// detourCursor reports whether the next connection has an unusual cursor.
func (t *Tracker) detourCursor() (cursor int64, unusual bool) {
	switch d := &t.detour; {
	case d.at != t.position:
		*d = detour{}
	case d.step == shortOverlap:
		return t.position.Cursor - 1, true
	case d.step == noOverlap, d.step == onceMore:
		return t.position.Cursor, true
	case d.step == searching, d.step == confirming:
		return d.search.asked, true
	}
	return 0, false
}

// onDetour reports that the connection has begun beyond the cursor, as a question.
func (t *Tracker) onDetour() bool {
	return (t.detour.step == searching || t.detour.step == confirming) && t.dialled == t.detour.search.asked
}

// noteEnd takes a connection that has ended with no answer to anything.
func (t *Tracker) noteEnd(now time.Time) {
	d := &t.detour
	if t.position != t.from || now.Sub(t.opened) >= steadyAfter {
		*d = detour{}
		return
	}
	if d.cuts == 0 {
		d.at, d.since = t.position, now
	}
	d.cuts++
	switch {
	case d.step == noOverlap:
		t.searchOn(oldest{asked: t.position.Cursor}.afterRefusal())
	case d.step == searching:
		t.searchOn(d.search.afterRefusal())
	case d.step == interlude:
		d.step, t.askOn = searching, true
	case d.step == onceMore:
		d.step, t.askOn = confirming, true
	case d.step == confirming:
		d.step = asUsual
	case now.Sub(d.since) >= cutsPatience && d.cuts >= fewCuts:
		d.step, t.askOn = noOverlap, true
	case d.step == asUsual && d.cuts >= fewCuts && t.overlap.open:
		d.step = shortOverlap
	default:
		d.step = asUsual
	}
}

// searchOn gives up beyond farSeqs, so that a host which cuts every connection gets few.
func (t *Tracker) searchOn(search oldest) {
	d := &t.detour
	if search.asked == model.Live || search.asked-t.position.Cursor > farSeqs {
		d.step = asUsual
		return
	}
	d.step, d.search, t.askOn = searching, search, true
}

// beyondTheEnd takes a question that is called future, or meets silence.
func (t *Tracker) beyondTheEnd() {
	if d := &t.detour; d.step == searching && !d.search.settled() {
		t.searchOn(d.search.below())
	} else {
		d.step = asUsual
	}
}

// silentOnDetour takes a question that has had no answer in the time of its Plan.
func (t *Tracker) silentOnDetour() {
	t.beyondTheEnd()
	if t.detour.step == searching {
		t.detour.step = interlude
	}
}

// answerDetour takes a frame while onDetour.
func (t *Tracker) answerDetour(ev *event.Event, now time.Time) Action {
	d := &t.detour
	switch {
	case ev.Kind == event.Error && ev.Name == "FutureCursor":
		t.beyondTheEnd()
	case ev.Kind == event.Error:
		return Redial // which counts as a cut
	case ev.Seq <= 0:
		return Skip
	case ev.Seq <= t.position.Cursor: // the host ignores the cursor
		d.step = asUsual
	case d.step == searching && !d.search.settled():
		t.searchOn(d.search.afterEvent(ev.Seq))
	case d.step == searching:
		d.step, d.first, d.confirmed, t.askOn = onceMore, MarkOf(ev), 0, true
	case MarkOf(ev) != d.first:
		d.step = asUsual
	case d.confirmed < confirmations-1:
		d.step, d.confirmed, t.askOn = onceMore, d.confirmed+1, true
	default:
		*d = detour{}
		t.setPosition(model.StreamPosition{Epoch: t.position.Epoch + 1, Cursor: t.position.Cursor})
		t.moveTo(ev, now)
		return Take
	}
	t.answered = true
	return Redial
}
