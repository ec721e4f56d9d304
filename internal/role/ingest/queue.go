package ingest

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// divideMemory splits the memory for hosts' events into what is on its way to a receipt, as much
// again for the queue, what may wait beside those for a paced poll, and the rest for bytes that do not move on by themselves.
func divideMemory(size int64) (moving, fenced, still int64) {
	moving, fenced = min(size/5, 48<<20), max(size-256<<20, 0)/3*2
	return moving, fenced, size - 2*moving - fenced
}

// queue carries items from the readers to the loop. They pile up, since waking
// a thread for each event costs more than verifying it. Its lock guards the lanes too.
type queue struct {
	sync.Mutex
	*flow.Queue
	// wake is signalled when enough have come, and by the first after a take that found none.
	wake chan struct{}

	taken   []*triage.Item
	come    int  // bytes since the last take
	resting bool // the loop will come back by itself
}

func newQueue(moving, fenced int64) *queue {
	return &queue{Queue: flow.NewQueue(int(moving), int(fenced), time.Now()), wake: make(chan struct{}, 1)}
}

// put returns once the host may be read again. The item is in the queue even if ctx ends first.
func (q *queue) put(ctx context.Context, lane *flow.Lane, it *triage.Item) (err error) {
	q.Lock()
	q.come += it.Cost
	room := q.Put(lane, it)
	due := !q.resting || !q.Full() && (room != nil || q.come >= flow.MaxAhead)
	q.Unlock()
	if due {
		wait.Signal(q.wake)
	}
	if room != nil {
		_, err = wait.Receive(ctx, room)
	}
	return err
}

// take returns items that are valid until the next call. With again, that call must come soon, woken or not.
func (q *queue) take(now time.Time) (items []*triage.Item, again bool) {
	clear(q.taken)
	q.Lock()
	defer q.Unlock()
	q.taken = q.Take(q.taken[:0], now)
	q.come, q.resting = 0, len(q.taken) > 0 || !q.Empty()
	return q.taken, q.resting
}

// submitted has the loop use any room that a batch leaves while the leader has it.
func (q *queue) submitted(batch *triage.Batch, bytes int, now time.Time) {
	admitted, known := batch.Admitted(now)
	q.Lock()
	defer q.Unlock()
	full := q.Full()
	if known {
		q.Durable(admitted, now)
	}
	if q.Submitted(bytes); full && !q.Full() {
		wait.Signal(q.wake)
	}
}

// confirmed times a batch, and has the loop use the room that it left.
func (q *queue) confirmed(batch *triage.Batch, submitted int, fenced time.Duration, now time.Time) {
	q.Lock()
	defer q.Unlock()
	q.Submitted(-submitted)
	if admitted, known := batch.Admitted(now); known {
		q.Confirmed(admitted, fenced, now)
	}
	if q.Full() {
		wait.Signal(q.wake)
	}
}

func (q *queue) admitsPiece() bool {
	q.Lock()
	defer q.Unlock()
	return q.AdmitsPiece(time.Now())
}

// followPressure tells the queue what the leader says of the consumers and the stores.
func (s *pipeline) followPressure(ctx context.Context) error {
	var pulse window.Pulse
	for q := s.loop.queue; ; {
		beatReply, _ := s.config.Control.LastReply()
		view := s.config.Control.View()
		pressure := flow.Pressure{
			Report: window.Report{Following: beatReply.Following, Age: time.Since(s.config.Control.LastHeard()), Senders: view.Taking(model.Ingest), Paced: beatReply.Paced},
			Disk:   beatReply.DiskShare, DomainLimits: beatReply.DomainLimits, Retention: view.Retention(), Unstarted: beatReply.Leading && beatReply.Bounds.Head == 0,
		}
		q.Lock()
		q.Hear(pressure, time.Now())
		flight, backlogs := q.Limits()
		q.Unlock()
		s.metrics.window.Set(float64(flight))
		s.metrics.budget.Set(backlogs)
		s.metrics.buffered.Set(float64(s.holding.Used()))
		if !wait.Tick(ctx, pulse.Next(beatReply.Bounds.Head, time.Now())) {
			return ctx.Err()
		}
	}
}

// Throttle returns what has lately held hosts back for the whole node's sake.
func (in *Ingest) Throttle() model.Throttle {
	s := in.current.Load()
	if s == nil {
		return 0
	}
	s.loop.queue.Lock()
	defer s.loop.queue.Unlock()
	return s.loop.queue.Throttle(time.Now())
}

// Surging reports that the node reads a backlog or a flood, as fast as the consumers allow.
func (in *Ingest) Surging() bool {
	s := in.current.Load()
	if s == nil {
		return false
	}
	s.loop.queue.Lock()
	defer s.loop.queue.Unlock()
	return s.loop.queue.Surging(time.Now())
}
