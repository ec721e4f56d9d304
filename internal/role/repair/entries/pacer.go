package entries

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/wait"
)

// turn is had by one at a time, in order of asking, and not before it is due.
type turn struct {
	line *semaphore.Weighted
	due  time.Time // belongs to whoever has the turn
}

func newTurn() *turn { return &turn{line: semaphore.NewWeighted(1)} }

// pacer spaces a node's pieces by the time that each costs, and shares that time among
// the hosts that want it, however many accounts they have and however large their pieces are.
type pacer struct {
	node  *turn
	hosts atomic.Int64 // that wait
}

// take waits for the host's turn and the node's. Only the first call of its result counts.
func (p *pacer) take(ctx context.Context, host *turn) (pass func(cost time.Duration), err error) {
	if err := host.line.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	p.hosts.Add(1)
	leave := func() { p.hosts.Add(-1); host.line.Release(1) }
	if !wait.Sleep(ctx, time.Until(host.due)) || p.node.line.Acquire(ctx, 1) != nil {
		leave()
		return nil, ctx.Err()
	}
	var once sync.Once
	pass = func(cost time.Duration) {
		once.Do(func() {
			if now := time.Now(); cost > 0 {
				p.node.due, host.due = now.Add(cost), now.Add(cost*time.Duration(p.hosts.Load()))
			}
			p.node.line.Release(1)
			leave()
		})
	}
	if !wait.Sleep(ctx, time.Until(p.node.due)) {
		pass(0)
		return nil, ctx.Err()
	}
	return pass, nil
}
