// Package room decides whether one page of the change feed ends a round trip.
//
// A page that was cut looks just like the feed's end. So the relay assumes one thing: a directory that has just served a long page
// does not cut the next one short. A probe, which is a request for old entries, tests that again and again. The stream is a
// second witness, and where that is silent the next page's dates are. Where the assumption does not apply, a round trip needs an answer with no news (journal/one-poll.md).
//
// It does no I/O and reads no clock. Nothing here is safe for concurrent use.
package room

import (
	"math"
	"time"
)

const (
	// Least is the fewest entries of a long page, and Most is all that the directory serves.
	Least, Most = 100, 1000
	// A probe that fails is made again at once, so many times in a row.
	retries = 2
	// Wariness is how long no page counts after the directory has cut one short.
	Wariness = time.Hour
	// publishing is well over the time from an operation's date until a page shows it.
	publishing = 300 * time.Millisecond
	// idleProbes is how many are left out after one that has shown no room.
	idleProbes = 8
)

// Room is what one directory has shown of the length of its pages. The zero value trusts none.
type Room struct {
	// Gap is the time between probes.
	Gap time.Duration

	entries   int       // of the last old page
	shown     time.Time // when that was asked for
	lost      int       // probes in a row
	wanted    int       // by the last probe
	probed    time.Time
	waryUntil time.Time

	trusted Page // the last page, if it ended a round trip by the assumption
	clock   clock
}

// Old is the answer to a request for entries that lie behind our place.
type Old struct {
	Entries int
	// Short is set if the directory ended it before its count, though it had more.
	Short bool
	Asked time.Time
}

// Page is the answer to a poll.
type Page struct {
	Entries int
	// Whole is set if the relay has read it to its end.
	Whole bool
	// Last is its last seq, and Streamed the last that the stream had shown before the page was asked for.
	Last, Streamed int64
	Asked          time.Time
	Took           time.Duration
	// Oldest and Newest are the dates of its news by the directory's clock, or zero.
	Oldest, Newest time.Time
}

// Probe returns how many old entries to ask for now, or 0. A poll is expected to bring so much news.
func (r *Room) Probe(news float64, now time.Time) (entries int) {
	const deviations = 4
	wanted := min(max(2*int(1+news+deviations*math.Sqrt(news)), Least), Most)
	since := min(now.Sub(r.probed), now.Sub(r.shown))
	answered := !r.probed.After(r.shown)
	switch {
	case r.Wary(now):
		return 0
	case answered && r.entries == r.wanted && wanted >= 2*r.entries: // the feed has outgrown what it has shown
	case since < r.Gap, answered && r.entries < Least && since < idleProbes*r.Gap:
		return 0
	}
	r.wanted, r.probed = wanted, now
	return wanted
}

// Life is how long an old page counts. It leaves the next probe time for its answer.
func (r *Room) Life() time.Duration { return r.Gap * 7 / 5 }

// Lost takes the failure of a probe.
func (r *Room) Lost() {
	if r.lost++; r.lost <= retries {
		r.probed = r.shown
	}
}

// Renews reports that a probe is about to show room: one has just been made, or one is due and the last has shown some.
func (r *Room) Renews(now time.Time) bool {
	const answering = time.Second
	underWay := r.probed.After(r.shown) && now.Sub(r.probed) < answering
	due := r.entries >= Least && now.Sub(r.probed) >= r.Gap && now.Sub(r.shown) >= r.Gap
	return (underWay || due) && !r.Wary(now)
}

// Served takes an old page, and reports whether that breaks the assumption.
func (r *Room) Served(old Old) (shrunk bool) {
	if old.Asked.Before(r.shown) {
		return false
	}
	// An empty page says that the feed has gone back, and nothing of lengths.
	shrunk = old.Short && old.Entries > 0 && old.Entries < r.entries && r.entries >= Least && !r.Wary(old.Asked)
	if shrunk {
		r.waryUntil = old.Asked.Add(Wariness)
	}
	r.entries, r.shown, r.lost = old.Entries, old.Asked, 0
	return shrunk
}

// Holds reports whether a page of so many entries that is asked for at a moment cannot have been cut.
func (r *Room) Holds(entries int, asked time.Time) bool {
	return asked.Sub(r.shown) < r.Life() && r.entries >= Least && 2*entries <= r.entries && !r.Wary(asked)
}

// Verdict is what a page says.
type Verdict uint8

const (
	// Unproven leaves it to the proof that needs no assumption.
	Unproven Verdict = iota
	// Ends means that it has all that was published before it was asked for.
	Ends
	// Broken means that it or the last one was cut short, against the assumption.
	Broken
)

// Judge takes each page of a poll, in order.
func (r *Room) Judge(page Page) Verdict {
	missed := r.showsMissed(page)
	r.trusted = Page{}
	trusts := page.Whole && page.Entries > 1 && r.Holds(page.Entries, page.Asked)
	switch {
	case missed, trusts && page.Last < page.Streamed:
		r.waryUntil = page.Asked.Add(Wariness)
		return Broken
	case trusts:
		r.trusted = page
		r.clock.note(page)
		return Ends
	}
	return Unproven
}

// showsMissed reports news that is older than the last page. A directory can also be slow to publish, which a stream that works would show.
func (r *Room) showsMissed(page Page) bool {
	last := r.trusted
	if last.Asked.IsZero() || page.Oldest.IsZero() || page.Streamed > last.Last {
		return false
	}
	made, known := r.clock.ours(page.Oldest)
	return known && last.Asked.Sub(made) > publishing
}

// Wary reports whether the directory has lately cut a page short.
func (r *Room) Wary(now time.Time) bool { return now.Before(r.waryUntil) }

// WaryUntil is when that ends. It is zero if it never began.
func (r *Room) WaryUntil() time.Time { return r.waryUntil }

// Inherit takes an earlier reader's WaryUntil, whose clock may have been ahead.
func (r *Room) Inherit(until, now time.Time) {
	r.waryUntil = now.Add(min(until.Sub(now), Wariness))
}
