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
	// The host is asked for each account's head once in so many sweeps, and for at least leastShare in each.
	shares, leastShare = 24, 25
)

// Sweeps says when a host's list of repositories is compared with ours. Each host has
// its own moment in the interval, so that neither a restart nor a new reader shifts it.
type Sweeps struct {
	interval time.Duration // 0 for no regular sweeps
	phase    uint64

	next, suspected, emptySince time.Time
	confirm                     time.Time // when a list is to be read again, to see whether it stands
	unechoed                    int64     // the last cursor that has caused a sweep
	opened                      time.Time // the connection that did

	nextShare time.Time
	askedUpTo string // a DID
	asking    bool
}

// NewSweeps plans a host's sweeps. One that has had none, or only part of one, is due at once.
func NewSweeps(host model.Host, interval time.Duration, now time.Time) Sweeps {
	s := Sweeps{interval: interval, phase: xxhash.Sum64String(host.Name)}
	s.next = s.turnAfter(now)
	if interval > 0 {
		s.askedUpTo = startOfShare(now.UnixNano() / int64(interval) % shares)
	}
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

// Ended plans the next sweep. While the host is suspect that comes early, after ever longer pauses.
func (s *Sweeps) Ended(began, now time.Time) {
	s.next = s.turnAfter(now)
	if !began.Before(s.confirm) {
		s.confirm = time.Time{}
	}
	pause := max(leastFollowUp, now.Sub(s.suspected)/4, 4*now.Sub(began))
	if s.suspected.IsZero() || pause >= cmp.Or(s.interval, mostPause) {
		s.suspected = time.Time{}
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
func (s *Sweeps) Unfinished(now time.Time) { s.suspected = cmp.Or(s.suspected, now) }

// Lost says that an account was announced as gone although the stream never said so. It may well come back.
func (s *Sweeps) Lost(now time.Time) {
	s.suspected = now
	s.notAfter(now.Add(leastFollowUp))
}

// Believes reports whether accounts that a list left out should be checked now. Empty says that it has none of ours.
func (s *Sweeps) Believes(empty bool, now time.Time) bool {
	if !empty {
		s.emptySince = time.Time{}
		return true
	}
	if s.emptySince.IsZero() {
		s.emptySince, s.suspected = now, now
	}
	return now.Sub(s.emptySince) >= min(emptyPatience, cmp.Or(s.interval, emptyPatience))
}

// Share is a run of a host's accounts, in the order of their DIDs, for whose heads it is asked.
type Share struct {
	After string
	Size  int
}

// startOfShare lets a host's new reader go on about where the last has stopped, since a did:plc is a hash.
func startOfShare(number int64) string {
	const digits = "234567abcdefghijklmnopqrstuvwxyz"
	if number == 0 {
		return ""
	}
	start := int(number) * len(digits) * len(digits) / shares
	return "did:plc:" + string([]byte{digits[start/len(digits)], digits[start%len(digits)]})
}

// BeginShare gives one share in each interval, and none before EndShare has followed the last.
func (s *Sweeps) BeginShare(accounts int, now time.Time) (_ Share, due bool) {
	if s.interval == 0 || s.asking || now.Before(s.nextShare) {
		return Share{}, false
	}
	s.asking, s.nextShare = true, s.turnAfter(now)
	if accounts <= leastShare {
		return Share{Size: leastShare}, true
	}
	return Share{After: s.askedUpTo, Size: max(leastShare, (accounts+shares-1)/shares)}, true
}

// EndShare takes the last DID that a share has come to, or "" if that was the host's last.
func (s *Sweeps) EndShare(reached string) { s.asking, s.askedUpTo = false, reached }
