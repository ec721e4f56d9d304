package ingest

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/flow"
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

	lane   flow.Lane
	listen time.Time // since when the reader could have read a frame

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
		lane:   flow.NewLane(assigned.DiskUse), crawled: make(chan struct{}, 1),
	}
	h.holder = s.held.NewHolder(func() { (*h.evict.Load())() })
	h.status.liveness.Spread = time.Duration(assigned.ID%5) * time.Second
	h.status.read, h.status.settled = assigned.Position, assigned.Position
	h.status.report = model.HostReport{Host: assigned.ID, Since: time.Now()}
	h.update(assigned)
	return h
}

func (h *host) update(assigned model.Host) {
	h.locked(func(*flow.Queue) { h.lane.Configure(assigned) })
	if assigned.Crawls != h.crawls {
		h.crawls = assigned.Crawls
		wait.Signal(h.crawled)
	}
}

// locked guards the host's lane.
func (h *host) locked(use func(*flow.Queue)) {
	q := h.session.loop.queue
	q.Lock()
	defer q.Unlock()
	use(q.Queue)
}

// awaitRoom returns when there is memory for another frame.
// A reader calls it before each message, then count, and then admit if the loop must hear of it.
func (h *host) awaitRoom(ctx context.Context) error {
	if h.holder.TryTake(0) {
		return nil
	}
	h.status.holdBack()
	return h.holder.Take(ctx, 0)
}

// count notes a message that has been read, of so many bytes.
func (h *host) count(it *triage.Item, size int) {
	late := it.Event != nil && stream.Late(it.Event.Time, it.Read, it.Read.Sub(h.listen))
	h.traffic.read(size, late)
	h.session.gauges.hear(h.name, size)
	h.status.frame(it.Position, it.Event != nil, late, it.Read)
}

// admit queues an item for the loop, and returns once the host may be read again.
func (h *host) admit(ctx context.Context, it *triage.Item) error {
	err := h.session.loop.queue.put(ctx, &h.lane, it)
	h.listen = time.Now()
	return err
}

// drop forgets the host's unfinished items. It returns what triage.Core.Drop does, unless ctx ends first.
func (h *host) drop(ctx context.Context, source *triage.Source) (finished, read model.StreamPosition, err error) {
	h.locked(func(*flow.Queue) { h.lane.Clear() })
	l, answer := h.session.loop, make(chan [2]model.StreamPosition, 1)
	wait.Send(ctx, l.actions, func(time.Time) {
		finished, read := l.core.Drop(source)
		answer <- [2]model.StreamPosition{finished, read}
	})
	positions, err := wait.Receive(ctx, answer)
	return positions[0], positions[1], err
}

// addFlow completes the host's next report.
func (h *host) addFlow(report model.HostReport, now time.Time) model.HostReport {
	var cause model.Throttle
	var use model.DiskUse
	h.locked(func(q *flow.Queue) { cause, use = q.Report(&h.lane, now) })
	report.Throttle, report.Stored, report.Recent = cmp.Or(cause, report.Throttle), h.reported.Stored, h.reported.Recent
	if model.DiffersMuch(report.Stored, use.Bytes) || model.DiffersMuch(report.Recent, use.Recent) {
		report.Stored, report.Recent = use.Bytes, use.Recent
	}
	return report
}

func (h *host) Release(cost int, extra bool) {
	h.locked(func(q *flow.Queue) { q.Release(&h.lane, cost, extra) })
}

func (h *host) Hold(bytes int) {
	h.locked(func(*flow.Queue) { h.lane.Hold(bytes) })
	h.holder.Add(int64(bytes))
}

func (h *host) Stored(cost int, extra bool) {
	h.locked(func(q *flow.Queue) { q.Stored(&h.lane, cost, extra) })
	h.holder.Prove()
}

func (h *host) Recycle(frame *[]byte) { recycle(frame) }

func (h *host) Pause(paused bool) { h.locked(func(*flow.Queue) { h.lane.Pause(paused) }) }

func (h *host) Settled(position model.StreamPosition) { h.status.settle(position) }

func (h *host) Doubted(doubt model.Refusal) { h.status.doubt(doubt) }

func (h *host) Accepted() { h.traffic.inARow.Store(0) }

func (h *host) Refused(did, label, reason string) {
	h.session.metrics.refusals.WithLabelValues(label).Inc()
	h.traffic.refuse(label)
	h.status.refuse(model.Refusal{At: time.Now(), DID: did, Reason: reason})
	h.session.hostLog.refusal(h.name, did, reason)
}
