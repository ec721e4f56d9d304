package policy

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// leastFollowUp is the shortest pause before a list is read again out of turn.
	leastFollowUp = 5 * time.Second
	// emptyPatience is how long a host may list none of its accounts before they count as
	// absent. It may have started on the wrong disk, and each that returns costs a resync.
	emptyPatience = 5 * time.Minute
)

// Sweeps says when a host's list of repositories is compared with ours. Each host has
// its own moment in the interval, so that neither a restart nor a new reader shifts it.
type Sweeps struct {
	interval time.Duration // 0 for no regular sweeps
	phase    uint64

	next, doubted, emptySince time.Time
	confirm                   time.Time // when a list is to be read again, to see whether it stands
	unechoed                  int64     // the last cursor that has caused a sweep
	opened                    time.Time // the connection that did
}

// NewSweeps plans a host's sweeps. One that has had none, or only part of one, is due at once.
func NewSweeps(host model.Host, interval time.Duration, now time.Time) Sweeps {
	s := Sweeps{interval: interval, phase: xxhash.Sum64String(host.Name)}
	s.next = s.turnAfter(now)
	if !host.Swept || host.Partial {
		s.next = now
	}
	return s
}

func (s *Sweeps) turnAfter(now time.Time) time.Time {
	if s.interval == 0 {
		return time.Time{}
	}
	period := uint64(s.interval)
	return now.Add(time.Duration(period - (uint64(now.UnixNano())+s.phase%period)%period))
}

// Observe brings a sweep forward if the host has not repeated our last event. It may have lost its stream, and not say so.
func (s *Sweeps) Observe(p model.StreamProgress, now time.Time) {
	// After OutdatedCursor ingest soon dials again, and that connection's silence counts only for what a list has shown by then.
	unechoed := p.Outdated && (!p.Begun || !p.Opened.Equal(s.opened)) || !p.Begun && now.Sub(p.Opened) >= overdue
	if p.Connected && p.Echoes && unechoed && p.Read != s.unechoed {
		s.unechoed, s.opened = p.Read, p.Opened
		s.notAfter(now)
	}
}

// Due reports whether a sweep should begin.
func (s *Sweeps) Due(now time.Time) bool {
	return !s.next.IsZero() && !now.Before(s.next) || !s.confirm.IsZero() && !now.Before(s.confirm)
}

// Confirm has the list read again once it has had time to stand, for a host that gives a status nowhere else.
func (s *Sweeps) Confirm(now time.Time) { s.confirm = cmp.Or(s.confirm, now.Add(model.ListStands)) }

// Ended plans the next sweep. While the host is in doubt that comes early, after ever longer pauses.
func (s *Sweeps) Ended(began, now time.Time) {
	if s.next = s.turnAfter(now); !began.Before(s.confirm) {
		s.confirm = time.Time{}
	}
	pause := max(leastFollowUp, now.Sub(s.doubted)/4, 4*now.Sub(began))
	if s.doubted.IsZero() || pause >= cmp.Or(s.interval, mostPause) {
		s.doubted = time.Time{}
	} else {
		s.notAfter(now.Add(pause))
	}
}

func (s *Sweeps) notAfter(moment time.Time) {
	if s.next.IsZero() || moment.Before(s.next) {
		s.next = moment
	}
}

// Unfinished says that a sweep had to leave something undecided.
func (s *Sweeps) Unfinished(now time.Time) { s.doubted = cmp.Or(s.doubted, now) }

// Lost says that an account was announced as gone although the stream never said so. It may well come back.
func (s *Sweeps) Lost(now time.Time) {
	s.doubted = now
	s.notAfter(now.Add(leastFollowUp))
}

// Believes reports whether accounts that a list left out should be checked now. Empty says that it has none of ours.
func (s *Sweeps) Believes(empty bool, now time.Time) bool {
	if !empty {
		s.emptySince = time.Time{}
		return true
	}
	if s.emptySince.IsZero() {
		s.emptySince, s.doubted = now, now
	}
	return now.Sub(s.emptySince) >= min(emptyPatience, cmp.Or(s.interval, emptyPatience))
}
