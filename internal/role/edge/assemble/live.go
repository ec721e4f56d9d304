package assemble

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	liveBlockBytes = 1 << 20
	liveRecords    = 1024
	liveWait       = 250 * time.Millisecond
	// The most bytes, and blocks, that are being built at once.
	liveWindowBytes  = 32 << 20
	liveWindowBlocks = 256
)

// Update is a step of the live feed.
type Update struct {
	Blocks []*block.Block
	// Reached is a head at which the feed had nothing more. It is above the last
	// event where the seq has jumped. It measures lag, and never moves a reader.
	Reached model.Seq
}

// Follow delivers a cover's events above after, in order, until a read or a delivery
// fails. It asks for the next records while it reads the payloads of earlier ones.
func (a *Assembler) Follow(ctx context.Context, after model.Seq, cover model.Cover, deliver func(*Update) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	p := pipeline{Assembler: a, cover: cover, tasks: tasks, window: semaphore.NewWeighted(liveWindowBytes), queue: make(chan *step, liveWindowBlocks)}
	tasks.Go(func() error { return p.plan(ctx, after) })
	tasks.Go(func() error { return p.drain(ctx, deliver) })
	return tasks.Wait()
}

type pipeline struct {
	*Assembler
	cover  model.Cover
	tasks  *errgroup.Group
	window *semaphore.Weighted
	queue  chan *step
}

type step struct {
	weight int64
	update chan *Update
}

func (p *pipeline) plan(ctx context.Context, after model.Seq) error {
	for {
		plans, bounds, err := p.Plans(ctx, control.OrderRequest{After: after, Limit: liveRecords, Wait: liveWait}, liveBlockBytes*Stretch(p.cover))
		if err != nil {
			return err
		}
		seen := time.Now()
		if len(plans) == 0 {
			s, err := p.enqueue(ctx, 0)
			if err != nil {
				return err
			}
			s.update <- &Update{Reached: bounds.Head}
		}
		for _, plan := range plans {
			if err := p.start(ctx, plan, seen); err != nil {
				return err
			}
			after = plan.Last
		}
	}
}

func (p *pipeline) start(ctx context.Context, plan Plan, seen time.Time) error {
	s, err := p.enqueue(ctx, min(plan.Bytes/Stretch(p.cover), liveWindowBytes))
	if err != nil {
		return err
	}
	p.tasks.Go(func() error {
		frame, err := p.Read(ctx, plan, model.Selection{Cover: p.cover}, rpc.Live)
		if err != nil {
			return err
		}
		b, err := frame()
		if err == nil {
			b.Seen = seen
			s.update <- &Update{Blocks: []*block.Block{b}}
		}
		return err
	})
	return nil
}

func (p *pipeline) enqueue(ctx context.Context, weight int64) (*step, error) {
	if err := p.window.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	s := &step{weight: weight, update: make(chan *Update, 1)}
	select {
	case p.queue <- s:
		return s, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *pipeline) drain(ctx context.Context, deliver func(*Update) error) error {
	for {
		s, err := wait.Receive(ctx, p.queue)
		if err != nil {
			return err
		}
		update, err := wait.Receive(ctx, s.update)
		if err != nil {
			return err
		}
		if err := deliver(update); err != nil {
			return err
		}
		p.window.Release(s.weight)
	}
}
