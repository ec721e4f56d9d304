package stream

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/socket"
	"driftwood.example/driftwood/internal/system/wait"
)

// broadcast writes to the plain, whole-feed consumers that are at the head, in
// rounds, while their own goroutines sleep. Sending the same pages to many
// sockets in a row costs half of what a copy for each does. It never waits for
// a socket: a consumer that does not take a round whole goes on by itself.
type broadcast struct {
	joined chan struct{} // holds one signal
	batch  block.Batch

	mu    sync.Mutex
	seats []*seat
}

// seat lends a consumer to the broadcast, which uses it only under mu, until it has left.
type seat struct {
	consumer *Consumer
	left     chan struct{}

	mu sync.Mutex
	// resume is what the consumer must do first when it is back. It is nil until then.
	resume func(context.Context) error
}

// lend returns once the consumer has to act by itself again.
func (b *broadcast) lend(ctx context.Context, c *Consumer) error {
	c.socket.Widen(true)
	defer c.socket.Widen(false)
	s := &seat{consumer: c, left: make(chan struct{})}
	b.mu.Lock()
	b.seats = append(b.seats, s)
	b.mu.Unlock()
	wait.Signal(b.joined)
	ping := c.sleep(ctx, s.left)
	s.dismiss()
	if err := s.resume(ctx); err != nil || !ping {
		return err
	}
	return c.ping()
}

// run makes rounds, a pause apart, until ctx ends.
func (b *broadcast) run(ctx context.Context, pause func() time.Duration) {
	for b.batch.Limit = socket.RoundBytes; ctx.Err() == nil; {
		start := time.Now()
		seats, after := b.present()
		var later <-chan struct{}
		if len(seats) > 0 {
			later = seats[0].consumer.reader.Later(after)
		}
		if len(seats) == 0 || later != nil {
			select {
			case <-later:
			case <-b.joined:
			case <-ctx.Done():
			}
		} else if !b.round(seats, after) {
			time.Sleep(pause() - time.Since(start))
		}
	}
}

// present returns the seats that are taken, and the lowest of their positions.
func (b *broadcast) present() ([]*seat, model.Seq) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seats = slices.DeleteFunc(b.seats, (*seat).vacant)
	lowest := model.Seq(math.MaxInt64)
	for _, s := range b.seats {
		lowest = min(lowest, s.consumer.position.Load())
	}
	return slices.Clone(b.seats), lowest
}

// round reports whether it left some events for the next. It gives each writer pages
// of its own, since cores that share pages contend for their reference counts.
func (b *broadcast) round(seats []*seat, after model.Seq) (more bool) {
	round := &b.batch
	round.Reset(block.Position{Through: after})
	defer round.Reset(block.Position{})
	for room := true; room; {
		next := seats[0].consumer.hub.Cache.Frames(round.Position().Through, model.Selection{})
		room = next != nil && round.Add(next, nil)
	}
	if round.Position().Through == after { // they must be read, which each does for itself
		for _, s := range seats {
			s.dismiss()
		}
		return true
	}
	buffers := round.Buffers()
	var writers sync.WaitGroup
	for group := range slices.Chunk(seats, pace.PerWriter(len(seats), round.Len(), round.Full, runtime.GOMAXPROCS(0))) {
		writers.Go(func() {
			pages := socket.Share(buffers, len(group))
			defer pages.Close()
			for _, s := range group {
				s.offer(round, pages)
			}
		})
	}
	writers.Wait()
	return round.Full
}

// offer writes what the consumer lacks of a round, without waiting.
func (s *seat) offer(round *block.Batch, pages *socket.Shared) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.consumer
	if s.vacant() {
		return
	}
	if !c.socket.TryLock() { // a control frame is being written
		s.leave(nil)
		return
	}
	c.batch.TakeRest(round, c.position.Load())
	c.timing.Writing(time.Now(), c.batch.Seen)
	n, err := c.socket.OfferShared(pages, c.batch.Buffers())
	if err != nil || n < c.batch.Len() {
		s.leave(func(ctx context.Context) error {
			_, err := c.complete(ctx, n, err)
			return err
		})
		return
	}
	if _, err := c.complete(context.Background(), n, nil); err != nil {
		s.leave(func(context.Context) error { return err })
	} else if !round.Full {
		c.timing.AtHead()
	}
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
