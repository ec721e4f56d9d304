package directory

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

// In a feed that pages by time, an operation can appear after others with later times. So each
// poll reads back over the last few and at least overlap, and one in each checkGap over many.
const (
	overlap         = time.Second
	fewOps, manyOps = leastPageLimit - 2, pageSize / 2
)

// rewind is read again when the place is found by time. It covers the
// difference between two clocks, and what a cache hides from lookups.
const rewind = time.Hour

// placePatience is how long polls may lack our place before it is sought, since a replica may only trail.
const placePatience = 5 * time.Second

var errPlaceLost = errors.New("its feed lacks an operation that it has shown")

// source is a follower's place at one exporter.
type source struct {
	*exporter
	pager
	at position
	// settled is the place up to which nothing is left to emit: the last that was emitted, or found by time.
	settled position
	unsaved bool  // no cursor has been emitted since it was found
	seekTo  int64 // if not 0, at must first be found from this time
	newest  int64 // the latest time on any of its entries
	absent  bool
	// seam is where a new stream took over, until a poll has shown that the feed is still the same there.
	seam      position
	lostSince time.Time // since when polls have lacked our place

	// Of a feed that pages by time, the entries after floor are read again, and recent has their times by CID.
	recent map[string]int64
	floor  int64
	// emittedTo is the time up to which an entry that seems new may have been emitted before this place was taken.
	emittedTo int64

	failures int
	retryAt  time.Time
	// stalled is set once its stream has missed an operation, until a stream is first with one.
	stalled bool
}

// resume goes on from a place, with no memory of the entries before it. Newest is the latest time on any that was emitted.
func (s *source) resume(at position, floor, newest int64) {
	s.at, s.seam, s.lostSince, s.recent = at, position{}, time.Time{}, map[string]int64{}
	s.floor, s.emittedTo = cmp.Or(floor, max(at.Millis-overlap.Milliseconds(), 1)), newest-overlap.Milliseconds()
}

// advance reports whether an entry is new.
func (s *source) advance(e *entry) bool {
	_, seen := s.recent[e.cid]
	switch {
	case e.seq > s.at.Seq:
		s.at = position{Seq: e.seq, Millis: cmp.Or(e.millis, s.at.Millis)}
	case e.seq == 0 && !seen && e.millis > s.floor: // a directory with finer times gives the floor's own millisecond too
		s.at = position{Millis: max(s.at.Millis, e.millis)}
		s.recent[e.cid] = e.millis
	default:
		return false
	}
	s.newest, e.MayRepeat = max(s.newest, e.millis), e.millis != 0 && e.millis <= s.emittedTo
	return true
}

// behind returns the place before the last so many entries of a feed that pages by time.
func (s *source) behind(count int) position {
	millis := s.floor
	if times := slices.Sorted(maps.Values(s.recent)); len(times) > count {
		millis = max(millis, min(times[len(times)-count-1], s.at.Millis-overlap.Milliseconds()))
	}
	return position{Millis: millis}
}

// depth is how many entries the longer look back covers: two pages at most, since events wait for it.
func (s *source) depth() int { return min(manyOps, 2*max(s.longest, leastPageLimit)) }

// forget drops the entries that no poll will read again.
func (s *source) forget() {
	if s.at.byTime() {
		s.floor = s.behind(s.depth()).Millis
		maps.DeleteFunc(s.recent, func(_ string, millis int64) bool { return millis <= s.floor })
	}
}

// anchor is the operation with which the next poll of a feed with seqs must begin.
func (s *source) anchor() position { return cmp.Or(s.seam, s.at) }

// confirm notes that the feed has shown our operation at a place again.
func (s *source) confirm(at position) {
	if s.lostSince = (time.Time{}); s.seam == at {
		s.seam = position{}
	}
}

func (s *source) cursor() cursor {
	c := cursor{Directory: s.id, position: s.at}
	if s.at.byTime() {
		c.Floor = s.floor
	}
	return c
}

// isAt reports whether this is the operation that we had at a place. A directory that was put back from a backup gives its seqs out again.
func (e entry) isAt(at position) bool {
	return e.seq == at.Seq && (e.millis == at.Millis || e.millis == 0 || at.Millis == 0)
}
