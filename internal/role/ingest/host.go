package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// host is what a reader shares with the rest of the session. It is a triage.Reader.
type host struct {
	session    *session
	id         model.HostID
	assignment uint32
	name       string
	added      time.Time
	stop       context.CancelFunc
	status     status
	traffic    traffic

	// These belong to the reader.
	pace   stream.Pace
	large  *rate.Limiter // nil until the host sends a large frame
	listen time.Time     // since when it could have read a frame

	limiter  atomic.Pointer[rate.Limiter] // nil if there is no limit
	inFlight atomic.Int64                 // bytes
	disk     diskUse
	paused   atomic.Bool
	room     chan struct{} // signalled when inFlight or paused may let the reader on

	holder *holding.Holder
	// evict ends the present reading, which gives back all that the host holds.
	evict atomic.Pointer[context.CancelFunc]

	crawls  uint32 // owned by followAssignments
	crawled chan struct{}

	reported model.HostReport // owned by reportHosts
}

func newHost(s *session, assigned model.Host, stop context.CancelFunc) *host {
	h := &host{
		session: s, id: assigned.ID, assignment: assigned.Assignment, name: assigned.Name, added: assigned.Added, stop: stop, crawls: assigned.Crawls,
		listen: time.Now(),
		room:   make(chan struct{}, 1), crawled: make(chan struct{}, 1),
	}
	h.holder = s.budget.held.NewHolder(func() { (*h.evict.Load())() })
	h.status.liveness.Spread = time.Duration(assigned.ID%5) * time.Second
	h.status.read, h.status.settled = assigned.Position, assigned.Position
	h.status.report = model.HostReport{Host: assigned.ID, Since: time.Now()}
	lifetimes := s.diskLifetimes()
	h.disk.change(model.DiskUse{}, assigned.DiskUse.Later(time.Now(), lifetimes), lifetimes)
	h.update(assigned)
	return h
}

func (h *host) update(assigned model.Host) {
	switch limit, old := rate.Limit(assigned.Limits.EventsPerSecond), h.limiter.Load(); {
	case limit <= 0:
		h.limiter.Store(nil)
	case old == nil || old.Limit() != limit:
		h.limiter.Store(rate.NewLimiter(limit, int(min(max(limit, 1), 1e9))))
	}
	if assigned.Crawls != h.crawls {
		h.crawls = assigned.Crawls
		wait.Signal(h.crawled)
	}
}

// awaitRoom returns when the host's limits allow another frame to be read.
// A reader calls it before each message, then count, and then admit if the loop must hear of it.
func (h *host) awaitRoom(ctx context.Context) error {
	defer func(began time.Time) { h.listen = h.listen.Add(time.Since(began)) }(time.Now())
	if err := h.awaitDiskShare(ctx); err != nil {
		return err
	}
	if limiter := h.limiter.Load(); limiter != nil && !limiter.Allow() {
		h.status.holdBack()
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
	}
	for h.paused.Load() || h.inFlight.Load() >= h.window() {
		h.status.holdBack()
		select {
		case <-h.room:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if h.holder.TryTake(0) {
		return nil
	}
	h.status.holdBack()
	return h.holder.Take(ctx, 0)
}

// firstWindow keeps a crowd of new hosts from filling the budget before anything is known of their events.
const firstWindow = 64 << 10

func (h *host) window() int64 {
	if h.holder.Proven() {
		return h.session.budget.hostWindow
	}
	return firstWindow
}

// count notes a message that has been read, of so many bytes.
func (h *host) count(it *triage.Item, size int) {
	it.Late = it.Event != nil && stream.Late(it.Event.Time, it.Read, it.Read.Sub(h.listen))
	h.listen = it.Read
	h.traffic.read(size, it.Late)
	h.session.gauges.hear(h.name, size)
	h.status.frame(it.Position, it.Event != nil, it.Late, it.Read)
}

// admit hands an item to the loop, once there is credit and memory for it. Release gives its cost back.
func (h *host) admit(ctx context.Context, it *triage.Item) error {
	// What is read a second time reaches no consumer, and live events wait behind it.
	if it.Event != nil && !it.Source.Claimed().Covers(it.Position) {
		if it.Late {
			h.awaitCredit(ctx, it)
		}
		if err := h.paceLarge(ctx, it.Cost); err != nil {
			return err
		}
	}
	if err := h.session.budget.of(it.Late).Acquire(ctx, int64(it.Cost)); err != nil {
		return err
	}
	h.inFlight.Add(int64(it.Cost))
	h.listen = time.Now()
	h.session.loop.arrivals.put(it)
	return nil
}

func (h *host) awaitCredit(ctx context.Context, it *triage.Item) {
	backlog, sent := h.session.backlog, it.Event.Time
	if !backlog.limited.Load() {
		h.pace = stream.Pace{}
	} else if patience := h.pace.Patience(it.Read.Sub(sent)); patience > 0 && backlog.wait(ctx, patience) {
		h.pace.Credited(time.Since(sent))
	}
}

func (h *host) Release(cost int, late bool) {
	h.session.budget.of(late).Release(int64(cost))
	if left := h.inFlight.Add(-int64(cost)); left+int64(cost) >= firstWindow && left < h.window() {
		wait.Signal(h.room)
	}
}

func (h *host) Hold(bytes int) { h.holder.Add(int64(bytes)) }

func (h *host) Stored(bytes int) {
	h.disk.stored.Add(int64(bytes))
	h.holder.Prove()
}

func (h *host) Recycle(frame *[]byte) { recycle(frame) }

func (h *host) Pause(paused bool) {
	h.paused.Store(paused)
	wait.Signal(h.room)
}

func (h *host) Settled(position model.StreamPosition) { h.status.settle(position) }

func (h *host) Doubted(doubt model.Refusal) { h.status.doubt(doubt) }

func (h *host) Accepted() { h.traffic.inARow.Store(0) }

func (h *host) Refused(did, label, reason string) {
	h.session.metrics.refusals.WithLabelValues(label).Inc()
	h.traffic.refuse(label)
	h.status.refuse(model.Refusal{At: time.Now(), DID: did, Reason: reason})
	h.session.hostLog.refusal(h.name, did, reason)
}
