// Package assemble turns the sequenced log into blocks, from order records and payloads
// or from segments. The live feed, history and the rewriting of the log all read it
// here, so they cannot differ.
package assemble

import (
	"context"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// Plan says how to build the block of the events above After, up to Last. It has
// Records, or a Segment and one of its blocks, which may reach beyond those ends. On a follower it has neither.
type Plan struct {
	After, Last model.Seq
	Records     []model.OrderRecord
	Segment     *model.Segment
	Block       segment.Block
	Stores      map[model.ExtentID][]model.NodeID
	Bounds      control.Bounds // when it was made
	Bytes       int64          // of the whole feed's frames, roughly

	redacted *Redacted // nil if no event of the plan can be
}

// Size is about how much memory the plan's block takes.
func (p Plan) Size(selection model.Selection) int64 {
	if p.Records != nil { // it keeps the proofs that come anyway
		selection = selection.Full()
	}
	return int64(selection.Uniform().Share() * float64(p.Bytes))
}

// IsArchived reports whether its events are in the bucket.
func (p Plan) IsArchived() bool { return p.Segment != nil && p.Segment.Archived }

// Until returns the part of the plan that ends at or before last.
func (p Plan) Until(last model.Seq) Plan {
	p.Last = min(p.Last, last)
	p.Records = p.Records[:sort.Search(len(p.Records), func(i int) bool { return p.Records[i].First > p.Last })]
	return p
}

// Plans reads the order log, and divides what follows into plans. Those of order records
// read about size bytes each. There are none if no event lies between After and the head.
func (a *Assembler) Plans(ctx context.Context, request control.OrderRequest, size int64) ([]Plan, control.Bounds, error) {
	reply, err := a.order(ctx, request)
	if err != nil {
		return nil, reply.Bounds, err
	}
	return a.plan(ctx, request, reply, splitRecords(request.After, reply, size, nil))
}

// plan completes the plans of a reply's records, or makes those of its segment.
func (a *Assembler) plan(ctx context.Context, request control.OrderRequest, reply *control.OrderReply, plans []Plan) ([]Plan, control.Bounds, error) {
	if s := reply.Segment; s != nil {
		if _, err := untilLost(nil, request.After, s); err != nil { // which needs no file
			return nil, reply.Bounds, err
		}
		index, err := a.Index(ctx, s, reply.Stores[s.ID])
		if err != nil {
			return nil, reply.Bounds, indexError{err, s}
		}
		plans, err = untilLost(splitSegment(request.After, reply, index), request.After, s)
		if err != nil {
			return nil, reply.Bounds, err
		}
	}
	if r := reply.Bounds.Redactions; request.After < r.Through || r.Erased == r.Made {
		redacted, err := a.redactions.load(ctx, a.Control, r)
		if err != nil {
			return nil, reply.Bounds, err
		}
		for i := range plans {
			plans[i].redacted = redacted
		}
	}
	return plans, reply.Bounds, nil
}

// splitRecords ends a plan once it has the size, and at each of the cuts.
func splitRecords(after model.Seq, reply *control.OrderReply, size int64, cuts []model.Seq) []Plan {
	var plans []Plan
	var previous model.OrderRecord
	for _, record := range reply.Records {
		if record.Count == 0 || record.Last() <= after {
			continue
		}
		// Records that share a payload stay together, so that it is read once.
		_, cut := slices.BinarySearch(cuts, after)
		shared := len(record.Inline) == 0 && record.Location == previous.Location && !cut
		if len(plans) == 0 || cut || (!shared && plans[len(plans)-1].Bytes >= size) {
			plans = append(plans, Plan{After: after, Stores: reply.Stores, Bounds: reply.Bounds})
			previous = model.OrderRecord{}
		}
		plan := &plans[len(plans)-1]
		plan.Bytes += record.BytesAfter(&previous)
		after, previous = record.Last(), record
		plan.Last, plan.Records = after, append(plan.Records, record)
	}
	return plans
}

func splitSegment(after model.Seq, reply *control.OrderReply, index *segment.Index) (plans []Plan) {
	for _, b := range index.Blocks[index.FindSeq(after+1):] {
		if b.First > reply.Segment.Last { // the file of an orphan may go on
			break
		}
		plans = append(plans, Plan{After: after, Last: min(b.Last, reply.Segment.Last), Segment: reply.Segment, Block: b, Stores: reply.Stores, Bounds: reply.Bounds, Bytes: int64(b.FrameBytes)})
		after = b.Last
	}
	return plans
}

// untilLost ends a segment's plans where it first lacks an event above after.
func untilLost(plans []Plan, after model.Seq, s *model.Segment) ([]Plan, error) {
	i := slices.IndexFunc(s.Lost, func(lost model.SeqRange) bool { return lost.Last > after })
	if i < 0 {
		return plans, nil
	}
	lost := s.Lost[i]
	if lost.After <= after {
		return nil, model.LostError{SeqRange: model.SeqRange{After: after, Last: lost.Last}, GivenUp: true}
	}
	plans = slices.DeleteFunc(plans, func(p Plan) bool { return p.After >= lost.After })
	for i := range plans {
		plans[i] = plans[i].Until(lost.After)
	}
	return plans, nil
}

// Stretch is how many times longer a stretch of the log a cover can take on for
// the same memory. It is capped, since one busy account can fill its shard.
func Stretch(cover model.Cover) int64 { return int64(min(1/cover.Share(), 4)) }
