package history

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// Readers and jobs are guarded by Cache.mu.

// reader is a consumer, or a child edge.
type reader struct {
	jobs map[*job]bool // under way
	// window is how many bytes are read ahead of it. It is earned by reading, so
	// that one who connects and hangs up, or never reads, costs a piece or two.
	window  int64
	reached model.Seq
}

// job is a read of the order log or the building of a block. It has its outcome once done is closed.
type job struct {
	readers map[*reader]bool // it is cancelled once none is left
	cancel  context.CancelFunc
	done    chan struct{}
	block   *block.Block
	err     error
}

func (c *Cache) reader(ctx context.Context) *reader {
	r := c.readers[ctx.Done()]
	if r != nil {
		return r
	}
	r = &reader{jobs: map[*job]bool{}}
	c.readers[ctx.Done()] = r
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.readers, ctx.Done())
		for j := range r.jobs {
			delete(j.readers, r)
			if len(j.readers) == 0 {
				j.cancel()
			}
		}
	})
	return r
}

// reach notes that the reader has come to a piece. Its window grows only when it has to wait for one, after
// its first. One that has skipped to it is likely to skip again.
func (r *reader) reach(after, last model.Seq, weight int64, waits bool, limit int64) {
	switch {
	case after > r.reached:
		r.window = 0
	case waits && r.reached != 0 && last > r.reached:
		r.window = 2*r.window + weight
	}
	r.window, r.reached = min(r.window, limit), last
}

// join reports false if the job was given up before it succeeded.
func (r *reader) join(j *job) bool {
	if len(j.readers) == 0 {
		return j.block != nil
	}
	j.readers[r], r.jobs[j] = true, true
	return true
}

// start runs work, which must end its job.
func (c *Cache) start(r *reader, work func(context.Context, *job)) *job {
	ctx, cancel := context.WithCancel(c.ctx)
	j := &job{readers: map[*reader]bool{r: true}, cancel: cancel, done: make(chan struct{})}
	r.jobs[j] = true
	c.work.Go(func() {
		defer cancel()
		work(ctx, j)
	})
	return j
}

func (j *job) end(b *block.Block, err error) {
	for r := range j.readers {
		delete(r.jobs, j)
	}
	j.block, j.err, j.readers = b, err, nil
	close(j.done)
}
