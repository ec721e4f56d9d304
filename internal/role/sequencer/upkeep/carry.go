package upkeep

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// carriedSegments is the longest run that one guide covers.
const carriedSegments = 64

// retryEvery is the pace of the tries at the guides that could not be made.
const retryEvery = 20 * time.Second

// Carrying chooses the segments that carry a guide to a run of earlier ones. The zero value is a new leader's.
type Carrying struct {
	recent  []model.Carried // the last of those that segments carry
	passed  model.Seq       // no later guide begins below this
	retried model.Seq       // tries go round from here
	retryAt time.Time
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

// Retry returns a segment to write again with the guide that it lacks, or nil.
func (c *Carrying) Retry(s State, now time.Time) *model.Segment {
	if now.Before(c.retryAt) {
		return nil
	}
	c.retryAt = now.Add(retryEvery)
	for _, after := range []model.Seq{c.retried, 0} {
		for segment := range s.SegmentsOf(storage.Unladen, after) {
			if summary := s.Summary(); segment.Carried.Last > summary.Bounds.Trimmed && len(segment.Lost) == 0 && segment.Gone == 0 && !replacing(summary.Drafts, segment.ID) {
				c.retried = segment.Last
				return &segment
			}
		}
	}
	return nil
}

// mayCarry is false while room is short.
func (l *Leader) mayCarry() bool {
	return !l.hurry.Load() && !slices.ContainsFunc(l.State.Summary().View.Nodes, func(n model.Node) bool { return n.Full && !n.Down })
}

// retryCarrying is the task of a store that has nothing to erase.
func (l *Leader) retryCarrying(writer model.NodeID) (*control.Task, error) {
	unladen := l.carrying.Retry(l.State, l.Now())
	if unladen == nil || !l.mayCarry() {
		return &control.Task{}, nil
	}
	task, err := l.begin(Replacement(unladen, writer))
	if err == nil {
		task.ForGuide = true
	}
	return task, err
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
