package ingest

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// host is what a reader shares with the rest of the pipeline. It is a triage.Reader.
type host struct {
	pipeline   *pipeline
	id         model.HostID
	assignment uint32
	name       string
	added      time.Time
	stop       context.CancelFunc
	status     status

	lane flow.Lane

	holder *holding.Holder
	// evict ends the present reading, which gives back all that the host holds.
	evict      atomic.Pointer[context.CancelFunc]
	completing completing

	shelfIsFull atomic.Bool
	shelfBytes  atomic.Int64

	at      *model.Host // as the sequencer last described it; guarded by pipeline.changing
	crawled chan struct{}

	reported model.HostReport // owned by makeRounds
	visit    uint64           // the round in which it is due; guarded by the visits
}

func newHost(s *pipeline, assigned *model.Host, from *past, stop context.CancelFunc) *host {
	h := &host{
		pipeline: s, id: assigned.ID, assignment: assigned.Assignment, name: assigned.Name, added: assigned.Added, stop: stop, at: assigned,
		lane: flow.NewLane(from.use, assigned.DiskUse), crawled: make(chan struct{}, 1),
	}
	h.holder = s.holding.NewHolder(func() {
		h.completing.abandon() // first, so that it reaches no commit of the next reading
		(*h.evict.Load())()
	})
	h.status.liveness.Spread = time.Duration(assigned.ID%5) * time.Second
	h.status.pace, h.status.read, h.status.settled = from.pace, from.settled, from.settled
	h.update(assigned)
	return h
}

func (h *host) update(assigned *model.Host) {
	h.locked(func(*flow.Queue) { h.lane.Configure(*assigned) })
	h.shelfIsFull.Store(assigned.ShelfIsFull)
	h.shelfBytes.Store(assigned.ShelfBytes)
	if assigned.Crawls != h.at.Crawls {
		wait.Signal(h.crawled)
		h.status.redialIfSilent(time.Now())
	}
	h.at = assigned
}

// locked guards the host's lane.
func (h *host) locked(use func(*flow.Queue)) {
	q := h.pipeline.loop.queue
	q.Lock()
	defer q.Unlock()
	use(q.Queue)
}

// nextReport covers the time since the last one.
func (h *host) nextReport(now time.Time) model.HostReport {
	report := h.status.nextReport(now)
	var cause model.Throttle
	var use model.DiskUse
	h.locked(func(q *flow.Queue) { cause, use = q.Report(&h.lane, now) })
	report.Throttle, report.Stored, report.Recent = cmp.Or(cause, report.Throttle), h.reported.Stored, h.reported.Recent
	if model.DiffersMuch(report.Stored, use.Bytes) || model.DiffersMuch(report.Recent, use.Recent) {
		report.Stored, report.Recent = use.Bytes, use.Recent
	}
	return report
}

func (h *host) Release(it *triage.Item) {
	h.locked(func(q *flow.Queue) { q.Release(&h.lane, it) })
}

func (h *host) Hold(bytes int) {
	h.locked(func(*flow.Queue) { h.lane.Hold(bytes) })
	h.holder.Add(int64(bytes))
}

func (h *host) Stored(it *triage.Item) {
	h.locked(func(q *flow.Queue) { q.Stored(&h.lane, it) })
	h.holder.Prove()
}

func (h *host) Recycle(frame *[]byte) { recycle(frame) }

func (h *host) Pause(paused bool) { h.locked(func(*flow.Queue) { h.lane.Pause(paused) }) }

func (h *host) Settled(position model.StreamPosition) { h.status.settle(position) }

func (h *host) Mismatched(mismatch model.Refusal) {
	h.status.change(func(r *model.HostReport) { r.LastMismatch = mismatch })
}

func (h *host) Accepted() { h.status.change(func(r *model.HostReport) { r.RefusedInARow = 0 }) }

func (h *host) Refused(did, label, reason string) {
	h.pipeline.metrics.refusals.WithLabelValues(label).Inc()
	h.status.refuse(label, model.Refusal{At: time.Now(), DID: did, Reason: reason})
	if h.pipeline.refusals.Allow() {
		h.pipeline.config.Log.Info("event refused", "host", h.name, "did", did, "reason", reason)
	}
}
