package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file does the I/O of a stream.Search.

// A live connection lies unread for at most searchTime of questions, and searchPauses that its host has asked for.
// Those are short, since it may then be closed, and its events have expired.
const searchTime, searchPauses = time.Minute, 4 * time.Second

// searcher asks a host one question at a time.
type searcher struct {
	*host
	until  time.Time
	paused time.Duration
	// gap is left between two connections, if the host takes only one.
	gap time.Duration
}

// finishSearch reports whether the live connection that has just been opened is to be dialled anew.
// A host that takes no second one is asked without it, and quickly, since its events can expire meanwhile.
func (r *reader) finishSearch(ctx context.Context, search *stream.Search, live *outbound.Stream) (redial bool) {
	s := searcher{host: r.host, until: time.Now().Add(searchTime)}
	alone := true // unless cursor 0 has the answer that it had before
	_, goesOn := s.ask(ctx, 0, glanceTime, func(ev *event.Event) bool {
		alone = ev.Seq <= 0 && ev.Name != "OutdatedCursor"
		return false
	})
	if !goesOn || alone && time.Since(r.searchedInVain) < hangUpGap {
		return false
	}
	if alone {
		live.Close()
		s.paused, s.gap = 0, hangUpTime+r.tracker.LetsGoAfter()
		defer func() { wait.Sleep(ctx, s.gap) }()
	}
	for more := true; more && goesOn && wait.Sleep(ctx, s.gap); {
		var taken bool
		taken, goesOn = s.ask(ctx, search.Cursor(), search.Patience(alone), search.Frame)
		more = search.Next(taken && alone)
	}
	found := r.tracker.Finish(search)
	if alone && !found {
		r.searchedInVain = time.Now()
	}
	return found || alone
}

// ask reports whether the host has taken the cursor, and whether there is time for another question.
// A request to wait is no answer, so the question is put once more.
func (s *searcher) ask(ctx context.Context, cursor int64, patience time.Duration, see func(*event.Event) bool) (taken, goesOn bool) {
	for range 2 {
		err := s.askOnce(ctx, cursor, patience, see)
		pause := outbound.RetryAfter(err)
		if s.gap > 0 { // it may still have counted the last connection
			s.gap = max(s.gap, min(pause, stream.SearchPatience))
		}
		if s.paused += pause; s.paused > searchPauses || pause > 0 && !wait.Sleep(ctx, pause) {
			return false, false
		}
		if taken = err == nil; pause == 0 {
			break
		}
	}
	goesOn = ctx.Err() == nil && time.Now().Before(s.until.Add(s.paused))
	return taken && goesOn, goesOn
}

func (s *searcher) askOnce(ctx context.Context, cursor int64, patience time.Duration, see func(*event.Event) bool) error {
	ctx, cancel := context.WithDeadline(ctx, s.until.Add(s.paused))
	defer cancel()
	if err := s.pipeline.seconds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pipeline.seconds.Release(1)
	s.pipeline.metrics.dials.Inc()
	return s.look(ctx, cursor, patience, see)
}
