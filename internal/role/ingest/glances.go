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
	suggested := false
	err = h.look(ctx, from, patience, func(ev *event.Event) bool {
		renumbered = plan.ShowsRenumbering(ev, time.Now())
		suggested = (suggested || plan.SuggestsRenumbering(ev, time.Now())) && !plan.IsBeyond(ev)
		return !renumbered && !plan.IsBeyond(ev)
	})
	return renumbered || suggested, err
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

// finishSearch reports whether the live connection that has just been opened is to be dialled anew.
// A host that takes no second one is asked without it, and quickly, since its events can expire meanwhile.
func (r *reader) finishSearch(ctx context.Context, search *stream.Search, live *outbound.Stream) (redial bool) {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	answered := false // cursor 0 has had an answer before
	err := r.ask(ctx, 0, glanceTime, func(ev *event.Event) bool {
		answered = ev.Seq > 0 || ev.Name == "OutdatedCursor"
		return false
	})
	if outbound.RetryAfter(err) > 0 || ctx.Err() != nil {
		return false
	}
	alone, gap := !answered, time.Duration(0)
	if alone {
		live.Close()
		gap = hangUpTime
		defer wait.Sleep(ctx, gap)
	}
	for more := true; more && ctx.Err() == nil && wait.Sleep(ctx, gap); more = search.Next() {
		if err := r.ask(ctx, search.Cursor(), search.Patience(alone), search.Frame); outbound.RetryAfter(err) > 0 {
			return alone
		}
	}
	return r.tracker.Finish(search) || alone
}

func (h *host) ask(ctx context.Context, cursor int64, patience time.Duration, see func(*event.Event) bool) error {
	if err := h.pipeline.seconds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.pipeline.seconds.Release(1)
	h.pipeline.metrics.dials.Inc()
	return h.look(ctx, cursor, patience, see)
}
