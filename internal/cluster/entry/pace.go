package entry

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// messageBytes is about what a message takes beside its record.
	messageBytes = 400
	// fanOut is the bytes a second that all entries may bring to all consumers together: a third
	// of what 6,000 commits a second bring to 300 consumers of records.
	fanOut = 3e8
	// mostRate is for the whole cluster, since every edge holds seconds of it in memory. It is at
	// most 20,000 rows a second, so their times stay far behind the clock.
	mostRate = 8e6
	// leastRate keeps a crowd of slow consumers from stopping a node's entries.
	leastRate = 64e3
	// A consumer of all records takes a tenth of the whole feed's bytes.
	recordsShare = 0.1
	// Entries slow down in proportion once the typical live consumer is later than this.
	lateAfter = 60 * time.Millisecond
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

// Rate is the Cost a second at which each of so many senders may send pieces. Free is the stores' room, or 0 if that is not known.
func Rate(f model.Following, free int64, senders int) float64 {
	takers := min(float64(f.Consumers), cmp.Or(f.FanOut/recordsShare, float64(f.Consumers)))
	total := min(mostRate, fanOut/max(takers, 1)) * float64(lateAfter) / float64(max(f.Delay, lateAfter))
	if free > 0 {
		total = min(total, float64(free)/roomHorizon.Seconds())
	}
	return max(total/float64(max(senders, 1)), leastRate)
}
