package stream

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A host that is read from now has no cursor until its first event, or until a Survey finds one. If its connection
// breaks before that, what it wrote meanwhile lies in its log behind the old events, and only its clock tells them apart.
//
// After an import an old event does no harm, so the next connection replays the log, and passes over only what is surely old.
// After a dropped backlog it is live again, since what a live connection brings is new by any clock. The log is replayed up to there.

const (
	// clockSlack is how slow an imported host's clock may be.
	clockSlack = 25 * time.Hour
	// surveyTries is how many live connections may end before their survey works. The host may take one subscription at a time.
	surveyTries = 3
)

// seam is what is known of where a host's old events end.
type seam struct {
	passedOver int64 // the last seq that was made before the position's Start
	firstLive  int64 // the first that a live connection has brought, or 0
	unsurveyed int
}

func (t *Tracker) dialSeam() {
	started := !t.position.Start().IsZero()
	t.resumed = t.position.Dropped() && t.firstLive == 0 && t.unsurveyed < surveyTries
	if t.skipping = started && !t.resumed; t.skipping {
		t.dialled = t.passedOver
	}
}

func (t *Tracker) openSeam(now time.Time) {
	switch {
	case t.dialled != model.Live:
	case t.resumed:
		t.unsurveyed++
	case t.position.Epoch == 0:
		t.position = t.position.StartingAt(now.Add(-clockSlack))
	default:
		t.position = t.position.DroppedAt(now)
	}
}

// mayFollowABreak reports a first live event that is to be read again in a replay, behind any that came while nothing was connected.
func (t *Tracker) mayFollowABreak(ev *event.Event) bool {
	return t.resumed && ev.Seq > 0 && ev.Seq != t.passedOver+1 && t.FromNow()
}

// NeedsReplay reports that Frame would give an event up for a replay, though the host has yet to show that it has any.
func (t *Tracker) NeedsReplay(ev *event.Event) bool {
	return t.mayFollowABreak(ev) && t.passedOver == 0
}

// NoReplay says that the host would not bring that event again, so that Frame takes it.
func (t *Tracker) NoReplay() { t.resumed = false }

func (t *Tracker) boundSeam(live int64) {
	if t.firstLive = live; t.passedOver >= live { // the host has reset its stream, or its clock is slow
		t.passedOver = 0
	}
}

func (t *Tracker) isOld(ev *event.Event) bool {
	t.skipping = t.skipping && (t.firstLive == 0 || ev.Seq < t.firstLive) && madeBefore(ev, t.position.Start())
	return t.skipping
}

// Waited says how long the socket was empty before the next frame. With nothing better to go by, what follows a lull is no replay.
func (t *Tracker) Waited(d time.Duration) {
	t.skipping = t.skipping && (d < model.StreamLag || t.firstLive > 0)
}

// madeBefore goes by the host's clock, and is false for an event that has no time.
func madeBefore(ev *event.Event, moment time.Time) bool {
	made := cmp.Or(madeAt(ev), ev.Time)
	return !made.IsZero() && made.Before(moment)
}

// FromNow reports a connection that began at the host's newest event, and has brought none.
func (t *Tracker) FromNow() bool { return t.dialled == model.Live && t.position.Cursor == model.Live }

// Survey begins the survey for such a connection, which was opened at a moment.
func (t *Tracker) Survey(opened time.Time) Survey {
	s := Survey{Last: model.StreamPosition{Cursor: t.passedOver}, passedOver: t.passedOver, until: opened, Resumed: t.resumed, dropped: t.position.Dropped()}
	if s.dropped {
		s.until = t.position.Start()
	}
	return s
}

// Surveyed takes the survey of the last connection, however far it came.
func (t *Tracker) Surveyed(s Survey) {
	switch {
	case !t.FromNow() || s.until.IsZero():
		return
	case s.Found:
		t.position.Cursor, t.position.Digest, t.seam = s.Last.Cursor, s.Last.Digest, seam{}
		return
	case s.Worked:
		t.unsurveyed = 0
	}
	if t.firstLive == 0 || s.passedOver < t.firstLive {
		t.passedOver = s.passedOver
	}
}

// Survey follows a second connection, which reads a host's old events while the live one is silent.
type Survey struct {
	// Last is the position behind the last of them, with no epoch. Found says that it is the cursor.
	Last  model.StreamPosition
	Found bool
	// Worked says that the host has let both connections be.
	Worked bool
	// Resumed says that the host may have written while nothing was connected.
	Resumed bool

	until      time.Time
	passedOver int64
	dropped    bool
	begun      bool
	silence    time.Duration
	misdated   bool // an old event is not dated before until
}

// Event takes the next event.
func (s *Survey) Event(ev *event.Event) {
	s.begun = true
	switch old := madeBefore(ev, s.until); {
	case ev.Seq <= s.Last.Cursor:
		return
	case !old && (s.Resumed || !s.dropped): // after an import it does no harm to end early, in case the live connection has stalled
		s.Found = true
		return
	case !old:
		s.misdated = true
	case !s.misdated:
		s.passedOver = ev.Seq
	}
	s.Last = model.StreamPosition{Cursor: ev.Seq, Digest: digest(ev)}
}

// ReplayDue is how much longer the host may take to begin a replay, or 0 if it has given old events.
func (s *Survey) ReplayDue() time.Duration {
	if s.Last.Cursor > 0 {
		return 0
	}
	return max(model.ReplayPatience-s.silence, model.StreamPatience)
}

// Next is what a host says to a cursor just beyond a survey's last event.
type Next uint8

const (
	// Nothing is also what a host says that pauses, or that knows no FutureCursor.
	Nothing Next = iota
	// End is a FutureCursor.
	End
	// More is an event.
	More
)

// Silence takes a pause of model.StreamPatience. That is taken for the end of a dropped backlog only if the clock is of no use.
// It reports whether an imported host's replay may have yet to begin.
func (s *Survey) Silence(ask func(cursor int64) Next) (awaited bool) {
	s.silence += model.StreamPatience
	if !s.dropped && (s.begun || s.silence >= model.ReplayPatience) {
		s.Found = true
		return false
	}
	next := ask(s.Last.Cursor + 1)
	s.Found = next == End || next == Nothing && s.misdated
	return !s.dropped && !s.Found
}
