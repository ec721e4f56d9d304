package ingest

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file does the I/O of a stream.Survey.

const (
	nodeSurveys       = 256
	surveyedPerSecond = 16 << 20
	mostSurveyed      = 1 << 30
	// surveyPrecedence is how long a survey keeps its connection from being replaced.
	surveyPrecedence = 2 * time.Minute
	// nextPatience is how long a host has to say what follows a survey's last event.
	nextPatience = 2 * model.StreamLag
	// probePatience is how long a live event waits for a host that has gone away to show whether it replays.
	probePatience = 5 * time.Minute
)

var errUnsurveyed = errors.New("the host's old events cannot be read to their end")

// surveyStatus is the survey of the present connection, or else of the last.
type surveyStatus struct {
	stream.Survey
	busy  bool      // it has yet to fall silent
	heard time.Time // its last frame
}

// beginSurvey lasts until the connection ends or brings an event.
func (r *reader) beginSurvey(ctx context.Context) {
	ctx, r.endSurvey = context.WithCancel(ctx)
	h, opened, s := r.host, r.opened, surveyStatus{Survey: r.tracker.Survey(r.opened), busy: true}
	tell := func() { h.status.surveying(opened, s) }
	tell()
	r.pipeline.readers.Go(func() {
		err := h.survey(ctx, &s, tell)
		s.busy = false
		if tell(); s.ReplayDue() > 0 { // what it has found may be live, and come only once: on the first connection
			wait.Sleep(ctx, model.StreamLag)
		}
		if ctx.Err() == nil && (s.Found || err != nil && s.Resumed) {
			h.status.redial(opened)
		}
	})
}

func (r *reader) stopSurvey() {
	if r.endSurvey != nil {
		r.endSurvey()
		r.endSurvey = nil
	}
}

// replays reports whether a new connection would bring an event again. The present one stays open, with all that follows it.
func (r *reader) replays(seq int64) bool {
	r.stopSurvey()
	r.status.begin(working, time.Now())
	last := r.status.lastSurvey()
	due, takesTwo := last.ReplayDue(), last.Worked
	if due == 0 || r.pipeline.surveys.Acquire(r.reading, 1) != nil {
		return true
	}
	defer r.pipeline.surveys.Release(1)
	ctx, cancel := context.WithTimeout(r.reading, probePatience)
	defer cancel()
	conn := r.conn
	r.pipeline.readers.Go(func() { // nothing else pings it meanwhile, and a proxy would close it
		for wait.Sleep(ctx, model.StreamPatience) && conn.Ping(nil) == nil {
		}
	})
	// A connection that is cut, as by a proxy's idle limit or a restart, shows nothing either way.
	for {
		answer, silence := r.probeReplay(ctx, due)
		due, takesTwo = due-silence, takesTwo || silence >= model.StreamLag
		switch {
		case answer != nil:
			return answer.Kind == event.Error || answer.Seq <= seq // the tracker has an answer to each error
		case !takesTwo:
			return true // it may take one subscription at a time
		case due <= 0 || !wait.Sleep(ctx, model.StreamLag):
			return r.reading.Err() != nil
		}
	}
}

// probeReplay returns the first event or error of a replay, or else for how long its connection was open.
func (h *host) probeReplay(ctx context.Context, patience time.Duration) (_ *event.Event, silence time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frames, err := h.surveyFrames(ctx, 0)
	if err != nil {
		return nil, 0
	}
	opened := time.Now()
	defer time.AfterFunc(patience, cancel).Stop()
	for {
		switch f, err := wait.Receive(ctx, frames); {
		case f.ev != nil && (f.ev.Seq > 0 || f.ev.Kind == event.Error):
			return f.ev, 0
		case err != nil || f.err != nil:
			return nil, time.Since(opened)
		}
	}
}

func (s *status) lastSurvey() stream.Survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.survey.Survey
}

func (s *status) surveying(opened time.Time, survey surveyStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && s.pace.Opened.Equal(opened) {
		s.survey = survey
	}
}

func (s *status) takeSurveyed() (last stream.Survey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, s.survey = s.survey.Survey, surveyStatus{}
	return last
}

// survey calls tell after each change to s.
func (h *host) survey(ctx context.Context, s *surveyStatus, tell func()) error {
	wait.Sleep(ctx, model.StreamLag) // a busy host needs none
	if err := h.pipeline.surveys.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.pipeline.surveys.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frames, err := h.surveyFrames(ctx, s.Last.Cursor)
	if err != nil {
		return err
	}
	works, quiet := time.After(model.StreamLag), time.Now()
	for total, silence := 0, time.Duration(0); !s.Found && total < mostSurveyed && silence < model.ReplayPatience; tell() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-works:
			s.Worked = true
		case <-time.After(time.Until(quiet.Add(model.StreamPatience))):
			s.busy = s.Silence(func(cursor int64) stream.Next { return h.askNext(ctx, cursor) })
			quiet, silence = time.Now(), silence+model.StreamPatience
		case f := <-frames:
			if f.err != nil || f.ev != nil && f.ev.Kind == event.Error {
				s.Worked = false
				return errUnsurveyed
			}
			if !isFiller(f.ev) {
				s.Event(f.ev)
			}
			size := max(f.size, outbound.FirstPiece)
			if err := h.pipeline.surveyRate.WaitN(ctx, size); err != nil {
				return err
			}
			if total += size; !isFiller(f.ev) {
				quiet = time.Now()
				s.heard, silence = quiet, 0
			}
		}
	}
	return nil
}

func (h *host) askNext(ctx context.Context, cursor int64) stream.Next {
	switch ev := h.firstAfter(ctx, cursor); {
	case ev == nil:
	case ev.Kind == event.Error && ev.Name == "FutureCursor":
		return stream.End
	case ev.Seq > 0:
		return stream.More
	}
	return stream.Nothing
}

// bringsBack reports that the host has an event at or before a seq. The present connection stays open.
func (r *reader) bringsBack(seq int64) bool {
	r.status.begin(working, time.Now())
	ctx, cancel := context.WithTimeout(r.reading, nextPatience) // surveys can hold every place for minutes
	defer cancel()
	if r.pipeline.surveys.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.pipeline.surveys.Release(1)
	ev := r.firstAfter(r.reading, seq-1)
	return ev != nil && 0 < ev.Seq && ev.Seq <= seq
}

// firstAfter returns the first frame of a new connection, or nil if none comes soon.
func (h *host) firstAfter(ctx context.Context, cursor int64) *event.Event {
	ctx, cancel := context.WithTimeout(ctx, nextPatience)
	defer cancel()
	frames, err := h.surveyFrames(ctx, cursor)
	if err != nil {
		return nil
	}
	f, _ := wait.Receive(ctx, frames)
	return f.ev
}

// surveyed has no event for a frame that cannot be read.
type surveyed struct {
	ev   *event.Event
	size int
	err  error
}

// surveyFrames reads from a cursor until the context ends, or up to the first error.
func (h *host) surveyFrames(ctx context.Context, cursor int64) (<-chan surveyed, error) {
	conn, err := h.pipeline.config.Outbound.Subscribe(ctx, h.name, cursor)
	if err != nil {
		return nil, err
	}
	frames := make(chan surveyed)
	h.pipeline.readers.Go(func() {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		for h.surveyFrame(ctx, conn, frames) {
		}
	})
	return frames, nil
}

func (h *host) surveyFrame(ctx context.Context, conn *outbound.Stream, frames chan<- surveyed) (more bool) {
	var f surveyed
	defer func() { h.holder.Add(-int64(f.size)) }()
	frame, err := conn.Receive(func(begun []byte, wanted int) ([]byte, error) {
		if !h.holder.TryTake(int64(wanted - f.size)) {
			return nil, errUnsurveyed
		}
		f.size = wanted
		return outbound.Allocate(begun, wanted)
	})
	if !errors.Is(err, outbound.ErrUnreadable) {
		f.ev, _ = event.Parse(frame) // one that would be refused still has its place
		f.err = err
	}
	return wait.Send(ctx, frames, f) && f.err == nil
}
