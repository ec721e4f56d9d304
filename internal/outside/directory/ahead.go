package directory

import (
	"context"
	"errors"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/outside/outbound"
)

// datedLook is how many operations beyond a date are asked for, to learn how far off it was.
const datedLook = 50

// leastDatePatience bounds the wait for a look by date, where one by seq would do.
const leastDatePatience = 400 * time.Millisecond

// reach is the last seq and the latest date that have been read.
func (s *source) reach() position { return position{Seq: s.at.Seq, Millis: s.newest} }

// lookAhead asks for what lies beyond a ceiling, if that is the best next request. A date is far easier to guess than a seq.
func (f *feedReader) lookAhead(ctx context.Context, now time.Time) (asked bool) {
	s, c := f.source, &f.poll.chase
	if s.at == (position{}) || s.flow.read.IsZero() {
		return false
	}
	ahead := s.dates.ceiling(s.newest, now)
	if !s.at.byTime() && (c.full || !s.dates.usable(now)) {
		ahead = s.flow.ceiling(s.at, c.misses, now)
	}
	if !c.looksAhead(s.at, ahead, f.busy(now)) {
		return false
	}
	count, answered := 1, f.lookedAhead
	switch {
	case ahead.byTime() && !s.at.byTime() && !s.dates.served:
		ahead, answered = position{Millis: s.newest - 1}, f.triedDates
	case ahead.byTime():
		count = datedLook
	}
	patience := pollTimeout.Most
	if ahead.byTime() && !s.at.byTime() {
		patience = max(leastDatePatience, 3*f.poll.slowest)
	}
	request, cancel := context.WithTimeout(ctx, patience)
	context.AfterFunc(ctx, cancel)
	read := f.reader(request, 0)
	go func() {
		page, err := read(ahead, count)
		f.send(ctx, func(now time.Time) {
			f.poll.cancel()
			if !f.poll.more {
				f.poll.more, f.poll.next = true, position{}
			}
			c.begun = true
			if err != nil {
				f.failedAhead(ahead, err, now)
			} else {
				answered(ahead, page, now)
			}
		})
	}()
	return true
}

// failedAhead holds it against no feed with seqs that it takes no dates, or is slow with them.
func (f *feedReader) failedAhead(ahead position, err error, now time.Time) {
	switch s := f.source; {
	case !ahead.byTime() || s.at.byTime():
		f.failed(err, now)
	case errors.Is(err, context.DeadlineExceeded):
		s.dates.hung(now)
	case outbound.Refusal(err).Status == http.StatusBadRequest:
		s.dates.fail(now)
	default:
		if !s.dates.served || s.failures > 0 {
			s.dates.fail(now)
		}
		f.failed(err, now)
	}
}

// triedDates takes the answer to a date just before that of a known operation.
func (f *feedReader) triedDates(after position, page []entry, now time.Time) {
	d := &f.source.dates
	if d.served = len(page) > 0 && page[0].millis >= after.Millis; !d.served {
		d.fail(now)
	}
}

func (f *feedReader) lookedAhead(ahead position, page []entry, now time.Time) {
	c, d := &f.poll.chase, &f.source.dates
	c.looked(ceiling{ahead, f.poll.began}, len(page) > 0)
	switch {
	case !ahead.byTime() || len(page) == 0:
	case c.misses < dateMisses || f.source.at.byTime():
		d.outrun(page[len(page)-1].millis - ahead.Millis)
	default:
		d.fail(now)
	}
}

// dwell is how long after the last request the feed should have reached its ceiling.
// A page that fell short is followed at once if the next may well have no news.
func (f *feedReader) dwell() time.Duration {
	s, p, last := f.source, &f.poll, f.poll.chase.last()
	if last.asked.IsZero() || p.chase.weight > 0 && (p.chase.inBacklog() || f.opsBetweenPages() < 1) {
		return 0
	}
	due := s.dates.due(last, &s.flow)
	if !last.byTime() {
		due = s.flow.due(s.at, last)
	}
	return min(due.Sub(p.began), longestDwell)
}

// opsBetweenPages is how much news to expect in a page that follows another as soon as it can.
func (f *feedReader) opsBetweenPages() float64 {
	if f.source.spares(2) {
		return f.source.flow.opsIn(f.poll.slowest)
	}
	return f.source.flow.opsIn(max(f.poll.slowest, f.source.scaled(requestCost)))
}

// busy reports that a ceiling should take fewer requests than reading on. After a page, the next alone may do.
func (f *feedReader) busy(now time.Time) bool {
	s, between := f.source, f.opsBetweenPages()
	if f.poll.chase.weight > 0 {
		return between > 2*busyOps
	}
	surelyReached := s.limited() && s.dates.usable(now) && s.flow.opsIn(longestDwell) > 2
	return between > busyOps || surelyReached && between > busyOps/4
}
