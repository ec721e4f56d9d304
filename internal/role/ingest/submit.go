package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// canonicalSlack is more than a payload's header and filled-in fields add to a frame.
const canonicalSlack = 160

// submitter takes batches through the stores to the sequencer, in order and many at a time.
type submitter struct {
	*session
	writer  *extent.Writer
	packed  chan *submission
	scratch []byte      // belongs to pack
	storing *submission // taken from packed, and not yet durable

	mu          sync.Mutex
	unconfirmed []*submission
}

type submission struct {
	batch   *triage.Batch
	message model.Batch
	pending *extent.Pending
}

// aged returns the message with the age of its newest event.
func (s *submission) aged() *model.Batch {
	message := s.message
	if len(s.batch.Items) > 0 {
		message.Age = time.Since(slices.MaxFunc(s.batch.Items, func(a, b *triage.Item) int { return a.Read.Compare(b.Read) }).Read)
	}
	return &message
}

func newSubmitter(s *session, writer *extent.Writer) *submitter {
	return &submitter{session: s, writer: writer, packed: make(chan *submission, batchesBuffer)}
}

// pack writes each batch's payload and claims, and starts to store the payload.
func (s *submitter) pack(ctx context.Context) error {
	for {
		select {
		case batch := <-s.loop.batches:
			var ops []byte
			view := s.config.Control.View()
			if view.Upgraded() {
				ops = countOps(batch.Items)
			}
			s.gauges.batches.Start()
			s.budget.late.writes.Start()
			claims, payload := s.packItems(batch.Items, view.Upgraded() && view.SyncCopies > 1)
			s.disk.written.Add(int64(len(payload)))
			wait.Send(ctx, s.packed, &submission{
				batch: batch, pending: s.writer.Append(payload),
				message: model.Batch{Node: s.config.Self, Session: s.id, Number: batch.Number, Claims: claims, Progress: batch.Progress, Ops: ops},
			})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func countOps(items []*triage.Item) []byte {
	ops := make([]byte, len(items))
	for i, it := range items {
		ops[i] = byte(len(it.Event.Ops)) // at most event.MaxOps, unless it is refused
	}
	return ops
}

// packItems is told to compress where the payload crosses links, which costs far more than that does.
func (s *submitter) packItems(items []*triage.Item, compress bool) ([]model.Claim, model.Payload) {
	size := 0
	for _, it := range items {
		if it.Err == nil {
			size += len(*it.Frame) + canonicalSlack
		}
	}
	claims, payload := make([]model.Claim, len(items)), make(model.Payload, 0, size)
	for i, it := range items {
		if i+1 < len(items) && items[i+1].Err == nil {
			prefetch.Value(items[i+1].Event)
			prefetch.Bytes(*items[i+1].Frame)
		}
		claims[i] = it.Claim()
		if it.Err == nil {
			start := len(payload)
			payload = payload.Append(it.Event, it.Read)
			if compress {
				payload = payload.Compress(start, &s.scratch)
			}
		}
		recycle(it.Frame)
		it.Event, it.Frame = nil, nil
	}
	return claims, payload
}

// run submits durable batches to one leader after another.
func (s *submitter) run(ctx context.Context) error {
	for {
		err := s.stream(ctx)
		if errors.Is(err, control.ErrSessionOver) || !wait.Sleep(ctx, retryPause) {
			return err
		}
		s.config.Log.Debug("submitting batches again", "cause", err)
	}
}

func (s *submitter) stream(ctx context.Context) error {
	group, open := errgroup.WithContext(ctx)
	pipe, err := control.Open(open, s.config.Control, control.Submit)
	if err != nil {
		return errors.Join(err, group.Wait())
	}
	group.Go(func() error { return s.receive(ctx, pipe) })
	s.transmit(open, pipe)
	return group.Wait()
}

// transmit sends what has no receipt, and then each batch as it becomes durable.
// It returns no error, since the receiving side learns why the stream ended.
func (s *submitter) transmit(ctx context.Context, pipe *rpc.Pipe[model.Batch, model.Receipt]) {
	s.mu.Lock()
	again := slices.Clone(s.unconfirmed)
	s.mu.Unlock()
	for _, sub := range again {
		if pipe.Send(sub.aged()) != nil {
			return
		}
	}
	for {
		if sub := s.nextDurable(ctx); sub == nil || pipe.Send(sub.aged()) != nil {
			return
		}
	}
}

// nextDurable returns nil if ctx ends first, or the writer stops, which ends the session.
func (s *submitter) nextDurable(ctx context.Context) *submission {
	if s.storing == nil {
		select {
		case s.storing = <-s.packed:
		case <-ctx.Done():
			return nil
		}
	}
	sub := s.storing
	location, err := sub.pending.Wait(ctx)
	if err != nil {
		return nil
	}
	s.budget.late.stored(location.Length > 0)
	s.storing, sub.pending, sub.message.Location = nil, nil, location
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unconfirmed = append(s.unconfirmed, sub)
	return sub
}

func (s *submitter) receive(ctx context.Context, pipe *rpc.Pipe[model.Batch, model.Receipt]) error {
	for {
		receipt, err := pipe.Recv()
		if err != nil {
			return err
		}
		sub, err := s.confirm(receipt.Number)
		if err != nil {
			return err
		}
		now := time.Now()
		for _, it := range sub.batch.Items {
			if it.Err == nil {
				s.metrics.latency.Observe(now.Sub(it.Read).Seconds())
			}
		}
		s.gauges.batches.Stop()
		s.metrics.batches.Inc()
		wait.Send(ctx, s.loop.actions, func(time.Time) { s.loop.core.Committed(sub.batch, sub.message.Claims, receipt) })
	}
}

func (s *submitter) confirm(number uint64) (*submission, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unconfirmed) == 0 || s.unconfirmed[0].batch.Number != number {
		return nil, fmt.Errorf("the receipt for batch %d is out of turn", number)
	}
	sub := s.unconfirmed[0]
	s.unconfirmed[0], s.unconfirmed = nil, s.unconfirmed[1:]
	return sub, nil
}
