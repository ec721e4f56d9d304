package stream

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// Description describes a connected consumer.
type Description struct {
	ID        uint64 // unique within one run of this edge
	Address   netip.Addr
	Key       string // its name
	UserAgent string // as the consumer stated it
	Since     time.Time
	Shard     string    // "i/n", or empty for the whole feed
	Cursor    model.Seq // the last seq that was sent, or passed over as another shard's
	LagEvents int64
	LagTime   time.Duration // in log time; 0 until the consumer has had an event
	Blocked   time.Duration // for which its present write has waited
	Events    int64         // sent
	Bytes     int64         // sent

	Form                                          string // such as "records+deflate"
	WantedDIDs, WantedCollections, WantedSubjects int
	// Problem says why the consumer is refused, or what holds it back if it is behind.
	Problem string
	Refused bool // it is not connected, but keeps coming back
}

// Describe lists the consumers and the repeated refusals, oldest first. Newest gives the head and its log time.
func (h *Hub) Describe(newest func() (model.Seq, time.Duration)) []Description {
	consumers, list := h.streaming(), h.rejections.list(time.Now())
	if len(consumers)+len(list) == 0 {
		return nil
	}
	head, headTime := newest()
	beatReply, _ := h.Control.LastReply()
	for _, c := range consumers {
		entry := c.describe()
		entry.Blocked = c.timing.Blocked(time.Now())
		entry.LagEvents = beatReply.Bounds.Count(entry.Cursor, head)
		if _, at := c.reached(); at > 0 && entry.Cursor < head {
			entry.LagTime = max(0, headTime-at)
		}
		if limit := c.socket.Bottleneck(time.Now()); max(entry.LagTime, entry.Blocked) > pace.LateAfter {
			entry.Problem = bottlenecks[limit]
		}
		if c.quota.isSlowed(time.Now()) {
			entry.Problem = "limited by its plan's rate"
		}
		list = append(list, entry)
	}
	slices.SortFunc(list, func(a, b Description) int { return cmp.Compare(a.ID, b.ID) })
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

func (c *Consumer) show() { c.shown.Store(&shown{c.messages.Current(), c.messages.Filter}) }

// describe gives all but the lag.
func (c *Consumer) describe() Description {
	shown := c.shown.Load()
	cursor, _ := c.reached()
	return Description{
		ID: c.pass.ID, Address: c.pass.Address, Key: c.pass.Key, UserAgent: c.pass.UserAgent, Since: c.pass.Since, Shard: c.Shard.String(),
		Cursor: cursor, Events: c.events.Load(), Bytes: c.pass.Bytes(),
		Form: shown.form.String(), WantedDIDs: shown.filter.DIDs(), WantedCollections: shown.filter.Collections(), WantedSubjects: shown.filter.Subjects().Len(),
	}
}
