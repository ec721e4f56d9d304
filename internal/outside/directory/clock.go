package directory

import (
	"context"
	"time"
)

const (
	// The first quickReadings each halve the doubt about the directory's clock. Later ones are readingGap apart.
	quickReadings = 6
	readingGap    = 15 * time.Second
	// Two clocks part by less than one part in driftShare.
	driftShare = 2000
	// refutedFor is how long an operation that is later than the bounds keeps them from proving anything.
	refutedFor = 10 * time.Minute
)

// clockBounds is what the Date of its answers has shown of a directory's clock. Our own
// counts only as a measure of time passing, so neither needs to be right.
type clockBounds struct {
	at               time.Time // ours, and zero before the first reading
	earliest, latest time.Time // the directory's, at that moment
	refuted          time.Time

	readings int
	next     time.Time // when to take one
}

func (b *clockBounds) advance(now time.Time) {
	passed := now.Sub(b.at)
	b.at, b.earliest, b.latest = now, b.earliest.Add(passed-passed/driftShare), b.latest.Add(passed+passed/driftShare)
}

// read takes a Date, which is in whole seconds and was written between two moments.
func (b *clockBounds) read(date, asked, now time.Time) {
	earliest, latest := date, date.Add(time.Second+now.Sub(asked))
	if !b.at.IsZero() {
		b.advance(now)
	}
	if b.at.IsZero() || latest.Before(b.earliest) || earliest.After(b.latest) { // the clock has been set
		b.at, b.earliest, b.latest, b.readings = now, earliest, latest, 0
	}
	if earliest.After(b.earliest) {
		b.earliest = earliest
	}
	if latest.Before(b.latest) {
		b.latest = latest
	}
	// The next request leaves as the middle of the bounds reaches a whole second.
	middle := b.earliest.Add(b.latest.Sub(b.earliest) / 2)
	b.next = now.Add(middle.Truncate(time.Second).Add(time.Second).Sub(middle))
	if b.readings++; b.readings >= quickReadings {
		b.next = b.next.Add(readingGap)
	}
}

// madeAfter returns a moment of ours before which an operation cannot have been made, or zero.
func (b *clockBounds) madeAfter(created, now time.Time) time.Time {
	if b.at.IsZero() {
		return time.Time{}
	}
	b.advance(now)
	if created.After(b.latest) { // operations are dated by another clock than answers
		b.refuted = now
	}
	if !b.refuted.IsZero() && now.Sub(b.refuted) < refutedFor {
		return time.Time{}
	}
	return now.Add(created.Sub(b.latest))
}

// tendClock takes a reading if one is due, and returns how soon to call it again. Only a stream has a use for them.
func (f *follower) tendClock(ctx context.Context, now time.Time) time.Duration {
	s := f.source
	if f.link == nil || f.link.socket == nil {
		return heartbeat
	}
	if left := s.clock.next.Sub(now); left > 0 {
		return left
	}
	s.clock.next = now.Add(readingGap)
	go func() {
		request, cancel := context.WithTimeout(ctx, pollTimeout.First)
		defer cancel()
		asked := time.Now()
		if date, err := f.client.trusted.Date(request, string(s.url)+"/_health"); err == nil {
			f.send(ctx, func(now time.Time) { s.clock.read(date, asked, now) })
		}
	}()
	return readingGap
}
