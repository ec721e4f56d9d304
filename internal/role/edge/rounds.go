package edge

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// rounds has one goroutine act for many consumers that are at the head, while their own sleep.
type rounds struct {
	joined chan struct{} // holds one signal
	seated atomic.Int64

	mu    sync.Mutex
	seats []*seat
}

// seat lends a consumer to the rounds, which use it only under mu, until it has left.
type seat struct {
	consumer *consumer
	left     chan struct{}

	mu sync.Mutex
	// resume is what the consumer must do first when it is back. It is nil until then.
	resume func(context.Context) error
}

// outcome is how a round ended. The first two fields are those of Reader.Scan.
type outcome struct {
	later <-chan struct{}
	held  bool
	pause time.Duration // from its start to that of the next
}

func newRounds() *rounds { return &rounds{joined: make(chan struct{}, 1)} }

// lend returns once the consumer has to act by itself again.
func (r *rounds) lend(ctx context.Context, c *consumer) error {
	s := &seat{consumer: c, left: make(chan struct{})}
	r.seated.Add(1)
	r.mu.Lock()
	r.seats = append(r.seats, s)
	r.mu.Unlock()
	wait.Signal(r.joined)
	ping := c.sleep(ctx, s.left)
	s.dismiss()
	r.seated.Add(-1)
	if err := s.resume(ctx); err != nil || !ping {
		return err
	}
	return c.ping()
}

// run calls round, with the seats and the lowest of their positions, until ctx ends.
func (r *rounds) run(ctx context.Context, round func([]*seat, model.Seq) outcome) {
	for ctx.Err() == nil {
		start := time.Now()
		seats, after := r.present()
		var ended outcome
		if len(seats) > 0 {
			ended = round(seats, after)
		}
		switch {
		case len(seats) == 0 || ended.later != nil:
			select {
			case <-ended.later:
			case <-r.joined:
			case <-ctx.Done():
			}
		case !ended.held:
			for _, s := range seats {
				s.dismiss()
			}
		default:
			time.Sleep(ended.pause - time.Since(start))
		}
	}
}

// present returns the seats that are taken, and the lowest of their positions.
func (r *rounds) present() ([]*seat, model.Seq) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seats = slices.DeleteFunc(r.seats, (*seat).vacant)
	lowest := model.Seq(math.MaxInt64)
	for _, s := range r.seats {
		lowest = min(lowest, s.consumer.position.Load())
	}
	return slices.Clone(r.seats), lowest
}

func (s *seat) vacant() bool {
	select {
	case <-s.left:
		return true
	default:
		return false
	}
}

func (s *seat) dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.vacant() {
		s.leave(nil)
	}
}

func (s *seat) leave(resume func(context.Context) error) {
	s.resume = resume
	if resume == nil {
		s.resume = context.Context.Err
	}
	close(s.left)
}
