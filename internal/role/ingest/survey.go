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

// A host that is read from now has no cursor until its first event. While that connection is silent, a survey
// reads the host's old events on a second one. The last of them is where the first began, whatever any clock says.

const (
	nodeSurveys       = 256
	surveyedPerSecond = 16 << 20
	mostSurveyed      = 1 << 30
	// surveyPrecedence is how long a survey keeps its connection from being replaced.
	surveyPrecedence = 90 * time.Second
)

var errUnsurveyed = errors.New("the host's old events cannot be read to their end")

// beginSurvey lasts until the connection ends or brings an event.
func (r *reader) beginSurvey(ctx context.Context) {
	ctx, r.endSurvey = context.WithCancel(ctx)
	h, opened := r.host, r.opened
	// After an import it does no harm to end early, so what is dated later counts as new, in case the first connection has stalled.
	var until time.Time
	if r.passed.Epoch == 0 {
		until = opened
	}
	h.status.surveying(opened, true)
	r.pipeline.readers.Go(func() {
		last, err := h.survey(ctx, until)
		h.status.surveying(opened, false)
		if err == nil && ctx.Err() == nil {
			h.status.redial(opened, &last)
		}
	})
}

func (r *reader) stopSurvey() {
	if r.endSurvey != nil {
		r.endSurvey()
		r.endSurvey = nil
	}
}

func (s *status) surveying(opened time.Time, running bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pace.Opened.Equal(opened) {
		s.surveyRuns = running
	}
}

// takeSurveyed returns what the survey found that has ended the last connection, or nil.
func (s *status) takeSurveyed() (last *model.StreamPosition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, s.surveyed = s.surveyed, nil
	return last
}

// survey returns the position of the host's last event, with no epoch. If until is set, it ends at the first event from then on.
func (h *host) survey(ctx context.Context, until time.Time) (last model.StreamPosition, _ error) {
	wait.Sleep(ctx, model.StreamLag) // a busy host needs none
	if err := h.pipeline.surveys.Acquire(ctx, 1); err != nil {
		return last, err
	}
	defer h.pipeline.surveys.Release(1)
	conn, err := h.pipeline.config.Outbound.Subscribe(ctx, h.name, 0)
	if err != nil {
		return last, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for total := 0; total < mostSurveyed; {
		patience := model.StreamPatience
		if until.IsZero() && last.Cursor == 0 { // a host with a flood in its log is slow to begin
			patience *= 2
		}
		silence := time.AfterFunc(patience, func() { conn.Close() })
		ev, size, err := h.surveyFrame(conn)
		switch ended := !silence.Stop(); {
		case ended && size == 0:
			return last, nil
		case err != nil:
			return last, err
		case ev != nil && ev.Kind == event.Error:
			return last, errUnsurveyed
		case ev == nil || ev.Seq <= last.Cursor:
		case !until.IsZero() && !stream.MadeBefore(ev, until):
			return last, nil
		default:
			last = stream.After(ev)
		}
		size = max(size, outbound.FirstPiece)
		if err := h.pipeline.surveyRate.WaitN(ctx, size); err != nil {
			return last, err
		}
		total += size
	}
	return last, errUnsurveyed
}

// surveyFrame gives no event for a frame that cannot be read. The size is 0 if none has begun.
func (h *host) surveyFrame(conn *outbound.Stream) (ev *event.Event, size int, err error) {
	defer func() { h.holder.Add(-int64(size)) }()
	frame, err := conn.Receive(func(begun []byte, wanted int) ([]byte, error) {
		if !h.holder.TryTake(int64(wanted - size)) {
			return nil, errUnsurveyed
		}
		size = wanted
		return outbound.Allocate(begun, wanted)
	})
	if errors.Is(err, outbound.ErrUnreadable) {
		return nil, size, nil
	}
	ev, _ = event.Parse(frame) // one that would be refused still has its place
	return ev, size, err
}
