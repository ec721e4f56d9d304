package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/ingest/holding"
)

// budget divides the memory for hosts' events.
type budget struct {
	// A whole event is paid for out of live or late until its receipt, first come, first
	// served. Each reader asks for one at a time, so they take turns, and a backlog
	// never crowds out live events.
	live       *semaphore.Weighted
	late       *lateWindow
	hostWindow int64 // one host's part of those
	// held has the bytes that do not move on by themselves.
	held *holding.Pool
	// waiting is how many of those may wait for the directory before their hosts are paused.
	waiting int
}

func newBudget(size int64) *budget {
	// More on the way to the stores would only be a longer queue.
	moving := min(size/5, 48<<20)
	held := size - 2*moving
	return &budget{
		live: semaphore.NewWeighted(moving), late: newLateWindow(moving), hostWindow: moving / 3 * 2,
		held: holding.NewPool(held), waiting: int(held / 2),
	}
}

func (b *budget) of(late bool) allowance {
	if late {
		return b.late
	}
	return b.live
}

// backlog hands out the leader's credit for late events, to each host in turn.
type backlog struct {
	leader  *control.Client
	limiter *rate.Limiter
	limited atomic.Bool
	usedUp  atomic.Bool
	credit  chan struct{}
}

// newBacklog is limited from its first moment, in which readers could take in seconds of backlog.
func newBacklog(leader *control.Client) *backlog {
	b := &backlog{leader: leader, limiter: rate.NewLimiter(0, 0), credit: make(chan struct{})}
	b.followLeader()
	return b
}

func (b *backlog) followLeader() {
	beatReply, _ := b.leader.LastReply()
	b.limiter.SetLimit(rate.Limit(max(beatReply.BacklogRate, 1)))
	b.limiter.SetBurst(1 + int(beatReply.BacklogRate/20))
	b.limited.Store(beatReply.BacklogRate > 0)
	if beatReply.BacklogRate == 0 {
		b.releaseAll()
	}
}

func (b *backlog) run(ctx context.Context) error {
	ticker := time.NewTicker(control.HeartbeatInterval)
	defer ticker.Stop()
	for {
		var credit chan<- struct{}
		if b.limited.Load() && b.limiter.Wait(ctx) == nil {
			credit = b.credit
		}
		select {
		case credit <- struct{}{}:
		case <-ticker.C:
			b.usedUp.Store(b.limiter.Tokens() < float64(b.limiter.Burst())/2)
			b.followLeader()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CreditUsed reports that the node uses all the backlog credit that it is given.
func (in *Ingest) CreditUsed() bool {
	s := in.current.Load()
	return s != nil && s.backlog.limited.Load() && s.backlog.usedUp.Load()
}

func (b *backlog) releaseAll() {
	for {
		select {
		case b.credit <- struct{}{}:
		default:
			return
		}
	}
}

// wait reports whether credit came within patience.
func (b *backlog) wait(ctx context.Context, patience time.Duration) bool {
	select {
	case <-b.credit:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}
