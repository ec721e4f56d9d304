package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file reads a little of a host's stream, to learn from where it is to be read.

// A host may be slow to let go of a connection, so the one in its place is tried so often.
const loneTries = 5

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

func (h *host) glance(ctx context.Context, g *stream.Glance, from int64, patience time.Duration) (renumbered bool, err error) {
	err = h.look(ctx, from, patience, func(ev *event.Event) bool { return g.Frame(ev, time.Now()) })
	return g.Renumbered(h.id, h.witnesses(ctx, g.Witnesses())), err
}

// witnesses returns none if the leader does not answer, which is not the host's failure.
func (h *host) witnesses(ctx context.Context, dids []string) []model.Account {
	if len(dids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTime)
	defer cancel()
	accounts, err := control.Call(ctx, h.pipeline.config.Control, control.Accounts, &dids)
	if err != nil {
		return nil
	}
	return *accounts
}

// lookBack begins the stream again if a glance shows that the reader has gone on in a new one.
// If the host takes no second connection, the glance waits until repair has the first replaced, or would send a #sync: the host may replay nothing.
func (h *host) lookBack(ctx context.Context, plan stream.Plan, epoch uint32, answered func()) {
	defer answered()
	ctx, cancel := context.WithTimeout(ctx, loneAfter)
	defer cancel()
	for pause := time.Second; h.pipeline.seconds.Acquire(ctx, 1) == nil; pause *= 2 {
		renumbered, refused, err := h.glanceToCursor(ctx, plan)
		h.pipeline.seconds.Release(1)
		h.status.oweGlance(plan, epoch, refused)
		if !refused && (!renumbered || h.status.endEpoch(epoch)) {
			return
		}
		if answered(); !wait.Sleep(ctx, max(pause, outbound.RetryAfter(err))) {
			return
		}
	}
}

// glanceToCursor goes on from where each glance's time ran out.
func (h *host) glanceToCursor(ctx context.Context, plan stream.Plan) (renumbered, refused bool, err error) {
	for from := plan.NearCursor(); ; {
		h.pipeline.metrics.dials.Inc()
		g := plan.Glance()
		if renumbered, err = h.glance(ctx, g, from, glanceTime); renumbered || g.CutAt() <= from {
			return renumbered, err != nil || g.Refused(), err
		}
		from = g.CutAt()
	}
}

// endEpoch fails while there is no connection by whose end the reader could be told.
func (s *status) endEpoch(epoch uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.read.Epoch == epoch && s.conn != nil {
		s.cut = errRenumbered
		s.beginRetracing()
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
		s.beginRetracing()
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
		g := plan.Glance()
		renumbered, err := r.glance(ctx, g, plan.NearCursor(), stream.SearchPatience)
		if renumbered {
			r.tracker.Renumbered()
		}
		pause := outbound.RetryAfter(err)
		again := err != nil && pause == 0
		if plan.Replays { // so a longer wait loses nothing
			again = (err != nil || g.Refused()) && pause <= model.StreamLag && wait.Sleep(ctx, pause)
		}
		if !again {
			return
		}
	}
}
