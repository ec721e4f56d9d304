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
	seam position

	// Of a feed that pages by time, the entries after floor are read again. Recent has their times
	// by CID, except for those up to forgotten, which an earlier follower may have emitted.
	recent           map[string]int64
	floor, forgotten int64

	failures int
	retryAt  time.Time
	// stalled is set once its stream has missed an operation, until a stream is first with one.
	stalled bool
}

// resume goes on from a place, with no memory of the entries before it.
func (s *source) resume(at position, floor int64) {
	s.at, s.seam, s.recent, s.floor, s.forgotten = at, position{}, map[string]int64{}, floor, at.Millis-overlap.Milliseconds()
	if floor == 0 {
		s.floor = max(s.forgotten, 1)
	}
}

// advance reports whether an entry is new.
func (s *source) advance(e *entry) bool {
	_, seen := s.recent[e.cid]
	switch {
	case e.seq > s.at.Seq:
		s.at = position{Seq: e.seq, Millis: cmp.Or(e.millis, s.at.Millis)}
	case e.seq == 0 && !seen:
		s.at = position{Millis: max(s.at.Millis, e.millis)}
		s.recent[e.cid], e.MayRepeat = e.millis, e.millis <= s.forgotten
	default:
		return false
	}
	s.newest = max(s.newest, e.millis)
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

// forget drops the entries that no poll will read again.
func (s *source) forget() {
	if s.at.byTime() {
		s.floor = s.behind(manyOps).Millis
		maps.DeleteFunc(s.recent, func(_ string, millis int64) bool { return millis <= s.floor })
	}
}

// anchor is the operation with which the next poll of a feed with seqs must begin.
func (s *source) anchor() position { return cmp.Or(s.seam, s.at) }

func (s *source) cursor() cursor {
	c := cursor{Directory: s.id, position: s.at}
	if s.at.byTime() {
		c.Floor = s.floor
	}
	return c
}

// startsWith reports whether a page begins with the operation at a place in a feed with seqs.
// A directory that was put back from a backup gives its seqs out again.
func startsWith(page []entry, at position) bool {
	return len(page) > 0 && page[0].seq == at.Seq && (page[0].millis == at.Millis || page[0].millis == 0 || at.Millis == 0)
}
