package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/mem"

	"driftwood.example/driftwood/internal/cluster/control"
)

// Bounds on bytes between socket and receipt. Each covers 100 ms at full speed.
const (
	liveBudget = 48 << 20
	lateBudget = 48 << 20
	hostWindow = 32 << 20

	// A frame up to smallFrame is read before it is paid for, so a host that
	// trickles one holds up nobody. Larger ones share largeBudget while they arrive.
	smallFrame  = 64 << 10
	largeBudget = 128 << 20
)

// budget serves readers first come, first served. Each asks for one event at a
// time, so they take turns. Backlogs have their own, and never crowd out live events.
type budget struct{ live, late, large *semaphore.Weighted }

func newBudget() *budget {
	return &budget{semaphore.NewWeighted(liveBudget), semaphore.NewWeighted(lateBudget), semaphore.NewWeighted(largeBudget)}
}

func (b *budget) of(late bool) *semaphore.Weighted {
	if late {
		return b.late
	}
	return b.live
}

var framePool = mem.NewTieredBufferPool(1<<10, 2<<10, 4<<10, 6<<10, 8<<10, 12<<10, 16<<10, 32<<10, smallFrame)

func newFrame(size int) *[]byte {
	if size > smallFrame {
		return new(make([]byte, size))
	}
	return framePool.Get(size)
}

func recycle(frame *[]byte) {
	if frame != nil && cap(*frame) <= smallFrame {
		framePool.Put(frame)
	}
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
	pulse, _ := b.leader.Pulse()
	b.limiter.SetLimit(rate.Limit(max(pulse.BacklogRate, 1)))
	b.limiter.SetBurst(1 + int(pulse.BacklogRate/20))
	if b.limited.Store(pulse.BacklogRate > 0); pulse.BacklogRate == 0 {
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
