package edge

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/stream"
)

// Consumers lists the connected consumers, and those that keep coming back with
// a cursor that is refused, oldest first.
func (e *Edge) Consumers() []stream.Description {
	return slices.DeleteFunc(e.streams.Describe(e.newest), func(d stream.Description) bool { return d.Refused && e.config.Gate.IsBanned(d.Address) })
}

// Newest is the seq of the last event that the edge has taken from the live feed.
func (e *Edge) Newest() model.Seq { return e.feed.Check(time.Now()).Last }

// newest returns the head, and the log time of the newest event that it can find.
func (e *Edge) newest() (model.Seq, time.Duration) {
	span := e.feed.Check(time.Now())
	beatReply, _ := e.config.Control.LastReply()
	head := max(span.Last, beatReply.Bounds.Head)
	if span.Time == 0 && head > 0 { // no event has come since the feed started
		ctx, cancel := context.WithTimeout(context.Background(), admit.ConfirmTimeout)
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
	audience.Consumers = e.streams.Count()
	return audience
}

// Erased is how many redactions have left nothing on the edge's disk.
func (e *Edge) Erased() uint64 { return e.cache.Erased() }
