package ingest

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// This file holds resyncs back while a stream may be a new one, which the reader has joined in the middle.

const (
	// A busy host's only connection is ended for a glance at most so often.
	hangUpGap = time.Hour
	// longestRetracing ends the wait for a stream that was not seen to reset once more, and so is shorter than it seemed.
	longestRetracing = 30 * time.Minute
	// Look-backs with less than lookBackRest between them hold resyncs back for longestLookBacks in all.
	lookBackRest, longestLookBacks = 30 * time.Second, time.Minute
)

// retracing is where a reader stood when it hung up for such a stream. The zero value is none.
type retracing struct {
	from    model.StreamPosition
	since   time.Time
	reached int64 // in the new stream
}

func (s *status) beginRetracing() { s.retracing = retracing{from: s.read, since: time.Now()} }

// reviewRetracing is called in each round, with the lock held.
func (s *status) reviewRetracing(now time.Time) {
	r, p := &s.retracing, &s.pace
	if r.since.IsZero() {
		return
	}
	caughtUp := p.Opened.After(r.since) && p.Begun && s.read.Cursor > r.from.Cursor
	silent := min(now.Sub(r.since), now.Sub(p.Advanced)) >= model.StreamPatience
	switch resetAgain := s.read.Cursor < r.reached; {
	case caughtUp, silent, resetAgain, now.Sub(r.since) >= longestRetracing:
		*r = retracing{}
	case s.read.Epoch > r.from.Epoch:
		r.reached = s.read.Cursor
	}
}

// lookBacks is a run of them.
type lookBacks struct {
	underWay     int
	began, ended time.Time
}

// beginLookBack holds resyncs back until end is first called.
func (s *status) beginLookBack() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.lookBacks
	if l.underWay++; l.underWay == 1 && time.Since(l.ended) >= lookBackRest {
		l.began = time.Now()
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		l.underWay, l.ended = l.underWay-1, time.Now()
	})
}

// mayHaveSkipped reports that events below the cursor may yet be read. It ends the host's only connection, if only that can tell.
func (s *status) mayHaveSkipped(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.lookBacks; l.underWay > 0 && now.Sub(l.began) < longestLookBacks {
		return true
	}
	if o := s.owed; o != nil && o.epoch == s.read.Epoch && o.plan.Replays && s.conn != nil && s.cut == nil && now.Sub(s.hungUp) >= hangUpGap {
		s.glanceBetween()
		s.cut, s.hungUp = errReplaced, now
		s.conn.Close()
	}
	return !s.retracing.since.IsZero()
}
