package edge

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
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

	Form                          string // such as "records+deflate"
	WantedDIDs, WantedCollections int
	// Problem says why the consumer is refused, or what holds it back if it is behind.
	Problem string
}

// Consumers lists the connected consumers, and those that keep coming back with
// a cursor that is refused, oldest first.
func (e *Edge) Consumers() []Consumer {
	consumers, list := e.roster.streaming(), e.rejections.list(time.Now())
	if len(consumers)+len(list) == 0 {
		return nil
	}
	head, headTime := e.newest()
	beatReply, _ := e.config.Control.LastReply()
	for _, c := range consumers {
		entry := c.describe()
		entry.LagEvents = beatReply.Bounds.Count(entry.Cursor, head)
		if at := time.Duration(c.logTime.Load()); at > 0 && entry.Cursor < head {
			entry.LagTime = max(0, headTime-at)
		}
		if limit := c.socket.Bottleneck(time.Now()); entry.LagTime > lateAfter {
			entry.Problem = bottlenecks[limit]
		}
		list = append(list, entry)
	}
	slices.SortFunc(list, func(a, b Consumer) int { return cmp.Compare(a.ID, b.ID) })
	return list
}

var bottlenecks = map[socket.Bottleneck]string{
	socket.Network:       "limited by the network",
	socket.SendBuffer:    "limited by this node's send buffer: raise net.ipv4.tcp_wmem",
	socket.ReceiveBuffer: "limited by its receive buffer: it must raise net.ipv4.tcp_rmem, or read faster",
	socket.Reader:        "limited by how fast it reads",
}

// shown is what other goroutines may know of a consumer's stream.
type shown struct {
	form   render.Form
	filter *filter.Filter
}

func (c *consumer) show() { c.shown.Store(&shown{c.messages.Current(), c.messages.Filter}) }

// describe gives all but the lag.
func (c *consumer) describe() Consumer {
	shown := c.shown.Load()
	return Consumer{
		ID: c.id, Address: c.address, UserAgent: c.userAgent, Since: c.since, Shard: c.shard.String(),
		Cursor: c.position.Load(), Events: c.events.Load(), Bytes: c.bytes.Load(),
		Form: shown.form.String(), WantedDIDs: shown.filter.DIDs(), WantedCollections: shown.filter.Collections(),
	}
}

// newest returns the head, and the log time of the newest event that it can find.
func (e *Edge) newest() (model.Seq, time.Duration) {
	span := e.feed.Check(time.Now())
	beatReply, _ := e.config.Control.LastReply()
	head := max(span.Last, beatReply.Bounds.Head)
	if span.Time == 0 && head > 0 { // no event has come since the feed started
		ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
		defer cancel()
		reply, err := control.Call(ctx, e.config.Control, control.ReadOrder, &control.OrderRequest{After: head - 1, Limit: 1})
		if err == nil && len(reply.Records) > 0 {
			return head, reply.Records[0].Time
		}
		if err == nil && reply.Segment != nil {
			return head, reply.Segment.LastTime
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

// Erased is how many redactions have left nothing on the edge's disk.
func (e *Edge) Erased() uint64 { return e.cache.Erased() }
