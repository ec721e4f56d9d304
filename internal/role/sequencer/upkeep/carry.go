package upkeep

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// carriedSegments is the longest run that one guide covers.
const carriedSegments = 64

// Carrying chooses the segments that carry a guide to a run of earlier ones. The zero value is a new leader's.
type Carrying struct {
	recent []model.Carried // the last of those that segments carry
	passed model.Seq       // no later guide begins below this
}

// Next returns what a new draft is to carry, or nil. A run's own guides take little more than so many bytes.
// It begins no earlier than a log time, since its copies expire only with their carrier.
func (c *Carrying) Next(s State, since time.Duration, bytes int64) *model.Carried {
	for _, d := range s.Summary().Drafts {
		if d.Carried != nil && d.Replaces == 0 {
			return nil
		}
	}
	for segment := range s.SegmentsAbove(c.passed) {
		if carried := segment.Carried; carried != nil && (len(c.recent) == 0 || carried.Last > c.recent[len(c.recent)-1].Last) {
			c.recent, c.passed = append(c.recent[max(len(c.recent)-model.KeySlices+2, 0):], *carried), max(c.passed, carried.Last)
		}
		if !segment.Guide.Exists() || segment.FirstTime < since {
			c.passed = segment.Last
		}
	}
	count := 0
	for segment := range s.SegmentsAbove(c.passed) {
		if count, bytes = count+1, bytes-int64(segment.Guide.Size); count == carriedSegments || bytes <= 0 {
			next := &model.Carried{SeqRange: model.SeqRange{After: c.passed, Last: segment.Last}, WideAfter: c.passed}
			if len(c.recent) > 0 {
				next.WideAfter, next.Slice = c.recent[0].After, (c.recent[len(c.recent)-1].Slice+1)%model.KeySlices
			}
			return next
		}
	}
	return nil
}

// ListSegments answers control.ListSegments.
func (l *Leader) ListSegments(_ context.Context, after *model.Seq) (*control.SegmentList, error) {
	bounds, segments := l.State.Segments(*after, control.MaxPage)
	list := &control.SegmentList{Bounds: bounds}
	for _, s := range segments {
		if l.readOrphan(s.After) != nil {
			break
		}
		list.Segments = append(list.Segments, control.ListedSegment{Segment: s, Stores: l.State.StoresOf(s.ID)})
	}
	return list, nil
}
