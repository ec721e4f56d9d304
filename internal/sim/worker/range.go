package worker

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// rangeTimeout is only a backstop: a reader that makes no progress ends by itself.
const rangeTimeout = 24 * time.Hour

// Range is a stretch of the log to read once. Edge, After and Until are as in consumer.Spec.
type Range struct {
	Name                 string
	Edge                 int
	Cursor, After, Until int64
	Records              bool
	// Patience is how long the reader may make no progress.
	Patience time.Duration
}

func (r Range) spec() consumer.Spec {
	return consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Name: r.Name, Cursor: &r.Cursor, Records: r.Records}, Edge: r.Edge, After: r.After, Until: r.Until}
}

// Read reads from the edges at urls until the range ends, an error frame comes, or its patience runs out.
func (r Range) Read(ctx context.Context, urls []string) *consumer.Record {
	c := consumer.New(r.spec(), urls)
	if r.Cursor == r.Until {
		return c.Record()
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for frames := int64(-1); frames < c.Status().Frames; {
			frames = c.Status().Frames
			_ = pace.Sleep(ctx, r.Patience) // once the reader has ended, frames stands still
		}
		stop()
	}()
	c.Run(ctx, time.Now())
	return c.Record()
}

// Read has the worker read a range from its own edges.
func (c *ConsumersClient) Read(ctx context.Context, r Range) (*consumer.Record, error) {
	record, err := callWithin[*consumer.Record](ctx, rangeTimeout, &c.Client, "read", r)
	if err != nil {
		return nil, err
	}
	record.Spec, record.Clock = r.spec(), c.Clock
	return record, nil
}
