package consumer

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
)

const (
	// recentSample is the number of latencies that a witness keeps for Progress.
	recentSample = 1000
	// dialGap keeps a run's setting up from being a storm of handshakes.
	dialGap = time.Millisecond
)

// Pool runs the consumers of one process. It is safe for concurrent use.
type Pool struct {
	ctx       context.Context
	stop      context.CancelFunc
	running   sync.WaitGroup
	consumers []*Consumer
}

// NewPool connects the live consumers now. The others wait for Begin.
func NewPool(ctx context.Context, specs []Spec, urls []string) *Pool {
	p := &Pool{}
	p.ctx, p.stop = context.WithCancel(ctx)
	for i, spec := range specs {
		c := New(spec, urls)
		p.consumers = append(p.consumers, c)
		if spec.Live() {
			p.running.Go(func() { c.Run(p.ctx, time.Now().Add(time.Duration(i)*dialGap)) })
		}
	}
	return p
}

// Begin starts the consumers' schedules, with time zero at start.
func (p *Pool) Begin(start time.Time) {
	for _, c := range p.consumers {
		if !c.spec.Live() {
			p.running.Go(func() { c.Run(p.ctx, start) })
		}
		p.running.Go(func() {
			for _, at := range c.spec.ReconnectAt {
				if pace.Until(p.ctx, start.Add(at)) == nil {
					c.reconnect()
				}
			}
		})
	}
}

// Close ends every consumer. Their records stay readable.
func (p *Pool) Close() {
	p.stop()
	p.running.Wait()
}

// Progress is a look at a running pool.
type Progress struct {
	// Consumers is in the order of the specs.
	Consumers []Status
	// Recent holds sorted latencies, in microseconds, of some commits of the last second. They are read off the
	// commits' revs, so they serve for watching a run and not for judging it.
	Recent []int64
}

// Progress returns the state of every consumer.
func (p *Pool) Progress() Progress {
	var progress Progress
	for _, c := range p.consumers {
		progress.Consumers = append(progress.Consumers, c.Status())
		if c.spec.Witness {
			progress.Recent = append(progress.Recent, c.recentLatencies()...)
		}
	}
	slices.Sort(progress.Recent)
	return progress
}

// Records returns the records of all consumers, or of the witnesses alone.
func (p *Pool) Records(onlyWitnesses bool) []*Record {
	var records []*Record
	for _, c := range p.consumers {
		if c.spec.Witness || !onlyWitnesses {
			records = append(records, c.Record())
		}
	}
	return records
}

// recentLatencies returns the latencies noted in the last second.
func (c *Consumer) recentLatencies() []int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	var latencies []int64
	since := time.Now().Add(-time.Second).UnixMicro()
	for _, note := range c.recent {
		if note.To >= since {
			latencies = append(latencies, note.To-note.From)
		}
	}
	return latencies
}

// noteLatency keeps the latency of the commit that a witness has just recorded. The caller holds the lock.
func (c *Consumer) noteLatency(now int64) {
	if events := c.record.Events; len(events) > 0 && events[len(events)-1].Kind == record.Commit {
		c.recent[c.record.Commits%recentSample] = Span{From: int64(events[len(events)-1].Rev >> 10), To: now}
	}
}
