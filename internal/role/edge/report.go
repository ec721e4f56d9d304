package edge

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Consumer describes a connected consumer.
type Consumer struct {
	ID        uint64 // unique within one run of this edge
	Address   netip.Addr
	UserAgent string // as the consumer stated it
	Since     time.Time
	Shard     string    // "i/n", or empty for the whole feed
	Cursor    model.Seq // the last seq that was sent, or passed over as another shard's
	LagEvents int64
	LagTime   time.Duration // in log time; 0 until the consumer has had an event
	Events    int64         // sent
	Bytes     int64         // sent
}

// Consumers lists the connected consumers, oldest first.
func (e *Edge) Consumers() []Consumer {
	consumers := e.roster.streaming()
	if len(consumers) == 0 {
		return nil
	}
	head, headTime := e.newest()
	list := make([]Consumer, len(consumers))
	for i, c := range consumers {
		cursor := c.position.Load()
		list[i] = Consumer{
			ID: c.id, Address: c.address, UserAgent: c.userAgent, Since: c.since, Shard: c.shard.String(),
			Cursor: cursor, LagEvents: max(0, head-cursor), Events: c.events.Load(), Bytes: c.bytes.Load(),
		}
		if at := time.Duration(c.logTime.Load()); at > 0 && cursor < head {
			list[i].LagTime = max(0, headTime-at)
		}
	}
	slices.SortFunc(list, func(a, b Consumer) int { return cmp.Compare(a.ID, b.ID) })
	return list
}

// newest returns the head, and the log time of the newest event that it can find.
func (e *Edge) newest() (model.Seq, time.Duration) {
	span := e.feed.Check(time.Now()).Span
	pulse, _ := e.config.Control.Pulse()
	head := max(span.Last, pulse.Bounds.Head)
	if span.Time == 0 && head > 0 { // no event has come since the feed started
		ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
		defer cancel()
		reply, err := control.Call(ctx, e.config.Control, control.ReadOrder, &control.OrderRequest{After: head - 1, Limit: 1})
		if err == nil && len(reply.Records) > 0 {
			return head, reply.Records[0].Time
		}
	}
	return head, span.Time
}

// Audience returns how many consumers are connected, and how well they keep up.
func (e *Edge) Audience() control.Audience {
	audience := *e.vitals.Load()
	audience.Consumers = int(e.roster.count.Load())
	return audience
}
