package edge

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// broadcast writes to the plain, whole-feed consumers that are at the head, in
// rounds, while their own goroutines sleep. Sending the same pages to many
// sockets in a row costs half of what a copy for each does. It never waits for
// a socket: a consumer that does not take a round whole goes on by itself.
type broadcast struct {
	pause func() time.Duration
	batch block.Batch
}

func (b *broadcast) round(seats []*seat, after model.Seq) (ended outcome) {
	b.batch.Limit = socket.RoundBytes
	b.batch.Reset(block.Position{Through: after})
	defer b.batch.Reset(block.Position{})
	anyReader := seats[0].consumer.reader
	ended.later, ended.held = anyReader.Scan(after, func(next *block.Block) bool { return b.batch.Add(next, nil) })
	if ended.held {
		send(&b.batch, seats)
	}
	if !b.batch.Full {
		ended.pause = b.pause()
	}
	return ended
}

// send gives each writer pages of its own, since cores that share pages contend
// for their reference counts.
func send(round *block.Batch, seats []*seat) {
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
	c.timing.writing(time.Now(), c.batch.Seen)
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
		c.timing.atHead()
	}
}
