package stream

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// dates tell a replay from a new event under an old seq. Each can show that alone, so no single wrong date hides it.
type dates struct {
	began time.Time
	// farthest is the latest time on any event, and newest leaves out the impossible ones. Neither is before began.
	farthest, newest time.Time
	heard            bool
	// commit is in Unix microseconds. No commit up to the cursor has both of its dates after it. It is 0 if that is unknown.
	commit int64
}

func isPossible(date, now time.Time) bool { return date.Sub(now) <= verify.MaxRevAhead }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// earlierDate is the earlier of a commit's two. It is zero for other events, and for a rev in the future.
func earlierDate(ev *event.Event, now time.Time) time.Time {
	switch made := madeAt(ev); {
	case !isPossible(made, now):
		return time.Time{}
	case made.Before(ev.Time):
		return made
	}
	return ev.Time
}

func (d *dates) pass(ev *event.Event, now time.Time) {
	d.heard, d.farthest = true, later(d.farthest, ev.Time)
	if isPossible(ev.Time, now) {
		d.newest = later(d.newest, ev.Time)
	} else {
		d.newest = later(d.newest, now)
	}
	if date := earlierDate(ev, now); !date.IsZero() {
		d.newest, d.commit = later(d.newest, date), max(cmp.Or(d.commit, d.began.UnixMicro()), date.UnixMicro())
	}
}

// newestCommit is a date that no commit up to the cursor exceeds.
func (d *dates) newestCommit() time.Time {
	newest := d.newest
	if !d.heard { // the host's clock may be fast
		newest = newest.Add(verify.MaxRevAhead)
	}
	if commit := time.UnixMicro(d.commit); d.commit != 0 && commit.Before(newest) {
		return commit
	}
	return newest
}

// followsAllCommits reports a commit that was made after every one up to the cursor, those of a dropped backlog included.
func (d *dates) followsAllCommits(ev *event.Event, now time.Time) bool {
	newest := d.began.Add(verify.MaxRevAhead)
	if d.commit != 0 {
		newest = time.UnixMicro(d.commit)
	}
	return earlierDate(ev, now).After(newest)
}

func (d *dates) showNew(ev *event.Event, now time.Time) bool {
	return ev.Time.After(d.farthest) || isPossible(ev.Time, now) && ev.Time.After(d.newest) || earlierDate(ev, now).After(d.newestCommit())
}
