package entry

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
)

const (
	// messageBytes is about what a message takes beside its record.
	messageBytes = 400
	// mostRate is for the whole cluster, since every edge holds seconds of it in memory. It is at
	// most 20,000 rows a second, so their times stay far behind the clock.
	mostRate = 8e6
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

// Pause is the least time that a piece of some Cost takes at one of so many senders. Free is the stores' room, or 0 if that is not known.
func Pause(cost int, free int64, senders int) time.Duration {
	rate := mostRate
	if free > 0 {
		rate = min(rate, float64(free)/roomHorizon.Seconds())
	}
	return time.Duration(float64(cost*senders) / rate * float64(time.Second))
}
