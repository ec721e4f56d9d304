package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file reads a little of a host's stream, to learn from where it is to be read.

const (
	// searchTime bounds how long a live connection lies unread.
	searchTime = time.Minute
	// A host may be slow to let go of a connection, so the one in its place is tried so often.
	loneTries = 5
)

func (h *host) look(ctx context.Context, from int64, patience time.Duration, see func(*event.Event) bool) error {
	var held int
	defer func() { h.holder.Add(-int64(held)) }()
	grow := func(begun []byte, size int) ([]byte, error) {
		if size > held {
			if !h.holder.TryTake(int64(size - held)) {
				return nil, errNoMemory
			}
			held = size
		}
		return outbound.Allocate(begun, size)
	}
	return h.pipeline.config.Outbound.Glance(ctx, h.name, from, outbound.Look{First: patience, Then: patience, Grow: grow}, see)
}

func (h *host) glance(ctx context.Context, plan stream.Plan, from int64, patience time.Duration) (renumbered bool, err error) {
	err = h.look(ctx, from, patience, func(ev *event.Event) bool {
		renumbered = plan.ShowsRenumbering(ev, time.Now())
		return !renumbered && !plan.IsBeyond(ev)
	})
	return renumbered, err
}

// lookBack begins the stream again if a glance shows that the reader has gone on in a new one.
// If the host takes no second connection, the glance waits until repair has the first replaced: the host may replay nothing.
func (h *host) lookBack(ctx context.Context, plan stream.Plan, epoch uint32) {
	ctx, cancel := context.WithTimeout(ctx, loneAfter)
	defer cancel()
	for pause := time.Second; h.pipeline.seconds.Acquire(ctx, 1) == nil; pause *= 2 {
		h.pipeline.metrics.dials.Inc()
		renumbered, err := h.glance(ctx, plan, plan.NearCursor(), glanceTime)
		h.pipeline.seconds.Release(1)
		h.status.oweGlance(plan, epoch, err != nil)
		if err == nil && (!renumbered || h.status.endEpoch(epoch)) || !wait.Sleep(ctx, max(pause, outbound.RetryAfter(err))) {
			return
		}
	}
}

// endEpoch fails while there is no connection by whose end the reader could be told.
func (s *status) endEpoch(epoch uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.read.Epoch == epoch && s.conn != nil {
		s.cut = errRenumbered
		s.conn.Close()
	}
	return s.read.Epoch != epoch || s.conn != nil
}

// owedGlance is one that a host has refused in an epoch.
type owedGlance struct {
	plan  stream.Plan
	epoch uint32
}

func (s *status) oweGlance(plan stream.Plan, epoch uint32, owed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed = nil; owed {
		s.owed = &owedGlance{plan, epoch}
	}
}

// glanceBetween uses the end of a host's only connection for any glance that is needed. The caller holds the lock.
func (s *status) glanceBetween() {
	if s.owed != nil && s.owed.epoch == s.read.Epoch {
		s.loneGlance = &s.owed.plan
	} else if s.plan.Doubt == stream.Unanswered {
		s.loneGlance = new(s.plan)
	}
	s.owed = nil
}

func (s *status) takeLoneGlance() (plan *stream.Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	plan, s.loneGlance = s.loneGlance, nil
	return plan
}

// glanceAlone is lookBack between two connections.
func (r *reader) glanceAlone(ctx context.Context, plan stream.Plan) {
	defer wait.Sleep(ctx, hangUpTime)
	for try := 0; try < loneTries && wait.Sleep(ctx, hangUpTime<<try); try++ {
		r.pipeline.metrics.dials.Inc()
		renumbered, err := r.glance(ctx, plan, plan.NearCursor(), stream.SearchPatience)
		if renumbered {
			r.tracker.Renumbered()
		}
		if err == nil || outbound.RetryAfter(err) > 0 {
			return
		}
	}
}

// finishSearch reports whether the host has events from before the live connection that has just been opened.
func (r *reader) finishSearch(ctx context.Context, search *stream.Search) bool {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	for more := true; more && r.pipeline.seconds.Acquire(ctx, 1) == nil; more = search.Next() {
		r.pipeline.metrics.dials.Inc()
		err := r.look(ctx, search.Cursor(), stream.SearchPatience, search.Frame)
		if r.pipeline.seconds.Release(1); outbound.RetryAfter(err) > 0 {
			return false
		}
	}
	return r.tracker.Finish(search)
}
