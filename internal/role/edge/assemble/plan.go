// Package assemble turns order records and the payloads in the stores into
// blocks. The live feed and history both come from here, so they cannot differ.
package assemble

import (
	"sort"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Plan says how to build the block of the events above After, up to Last. Its
// first and last records may reach beyond those ends.
type Plan struct {
	After, Last model.Seq
	Records     []model.OrderRecord
	Stores      map[model.ExtentID][]model.NodeID
	Untimed     model.Untimed
	Bytes       int64 // of the payloads to be read
}

// Until returns the part of the plan that ends at or before last.
func (p Plan) Until(last model.Seq) Plan {
	p.Last = min(p.Last, last)
	p.Records = p.Records[:sort.Search(len(p.Records), func(i int) bool { return p.Records[i].First > p.Last })]
	return p
}

// Split divides the records above after into plans that read about size bytes each.
func Split(after model.Seq, reply *control.OrderReply, size int64) []Plan {
	var plans []Plan
	var previous model.Location
	for _, record := range reply.Records {
		if record.Count == 0 || record.Last() <= after {
			continue
		}
		// Records that share a payload stay together, so that it is read once.
		shared := len(record.Inline) == 0 && record.Location == previous
		if len(plans) == 0 || (!shared && plans[len(plans)-1].Bytes >= size) {
			plans = append(plans, Plan{After: after, Stores: reply.Stores, Untimed: reply.Bounds.Untimed})
		}
		plan := &plans[len(plans)-1]
		if !shared {
			plan.Bytes += int64(record.Location.Length) + int64(len(record.Inline))
		}
		after, previous = record.Last(), record.Location
		plan.Last, plan.Records = after, append(plan.Records, record)
	}
	return plans
}

// Stretch is how many times longer a stretch of the log a cover can take on for
// the same memory. It is capped, since one busy account can fill its shard.
func Stretch(cover model.Cover) int64 { return int64(min(1/cover.Share(), 4)) }
