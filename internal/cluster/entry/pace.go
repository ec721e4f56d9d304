package entry

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/governor"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// messageBytes is about what a message takes beside its record.
	messageBytes = 400
	// mostRate is for the whole cluster, since every edge holds seconds of it in memory. It is at
	// most 20,000 rows a second, so their times stay far behind the clock.
	mostRate = 8e6
	// leastRate keeps a crowd of slow consumers from stopping a node's entries.
	leastRate = 64e3
	// The stores' room lasts at least so long, which is twice as long as under the backlogs of hosts.
	roomHorizon = time.Minute
)

// Cost is about the bytes that a piece brings to a consumer.
func Cost(p *event.Piece) int {
	cost := messageBytes + len(p.Commit)
	for _, row := range p.Rows {
		cost += messageBytes + len(row.Record) + cbor.JSONExcess(row.Record, event.MaxSwelling)
	}
	return cost
}

// Pace spaces one node's pieces, so that they get what the hosts leave of the consumers' time. The zero value is ready.
type Pace struct{ governor governor.Governor }

// After is the pause that a piece of some Cost takes at one of so many senders. Free is the stores' room, or 0 if that is not known.
func (p *Pace) After(cost int, f model.Following, paced bool, free int64, senders int, now time.Time) time.Duration {
	most := mostRate
	if free > 0 {
		most = min(most, float64(free)/roomHorizon.Seconds())
	}
	return p.governor.Pause(float64(cost), leastRate, most/float64(senders), f, governor.For(paced).Yielding().Among(senders), now)
}
