package storage

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
)

// SegmentList is a sort of segments that can be found with no look at the others.
type SegmentList int

const (
	OnStores SegmentList = iota
	InArchive
	// Unsettled are those that have replaced a file of which an upload may still arrive.
	Unsettled
	// Carriers have a guide to earlier segments.
	Carriers
	// Unladen should have one, which could not be made.
	Unladen
	segmentLists
)

func (l SegmentList) has(s *model.Segment) bool {
	switch l {
	case OnStores:
		return !s.Archived
	case InArchive:
		return s.Archived
	case Unsettled:
		return slices.ContainsFunc(s.Uploads, func(u model.Upload) bool { return u.File != s.ID })
	case Unladen:
		return s.Carried != nil && !s.Carried.Place.Exists()
	}
	return s.Carried != nil && s.Carried.Place.Exists()
}

// SegmentSums are sums over all segments. Events leaves out those that were given up in the archive.
type SegmentSums struct {
	Segments, Archived           int
	Events, Bytes, ArchivedBytes int64
}

// segmentIndex follows from the segments.
type segmentIndex struct {
	SegmentSums
	lasts [segmentLists]*btreemap.BTreeMap[model.Seq, struct{}]
}

func newSegmentIndex() (x segmentIndex) {
	const degree = 32
	for l := range x.lasts {
		x.lasts[l] = btreemap.New[model.Seq, struct{}](degree, cmp.Compare)
	}
	return x
}

// count adds a segment or, with -1, takes it out.
func (x *segmentIndex) count(s *model.Segment, sign int) {
	bytes := int64(sign) * int64(s.Size)
	x.Segments, x.Bytes = x.Segments+sign, x.Bytes+bytes
	if s.Archived {
		x.Archived, x.ArchivedBytes = x.Archived+sign, x.ArchivedBytes+bytes
	}
	if s.Gone != model.Forgone {
		x.Events += int64(sign) * int64(s.Events)
	}
	for l, lasts := range x.lasts {
		switch {
		case !SegmentList(l).has(s):
		case sign > 0:
			lasts.ReplaceOrInsert(s.Last, struct{}{})
		default:
			lasts.Delete(s.Last)
		}
	}
}

// changeSegment is the only way to modify one.
func (m *Machine) changeSegment(s *model.Segment, change func()) {
	if model.IsKeptObject(s.Last) {
		m.changeKeptObject(s, change)
		return
	}
	m.index.count(s, -1)
	change()
	m.storeSegment(s)
}

// SumSegments costs the same however many there are.
func (q Queries) SumSegments() SegmentSums {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.index.SegmentSums
}

// EveryLast returns the last seq of one segment in so many.
func (q Queries) EveryLast(step int) (lasts []model.Seq) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for i := step; i < len(q.m.segments); i += step {
		lasts = append(lasts, q.m.segments[i-1].Last)
	}
	return lasts
}

// SegmentsOf is SegmentsAbove for those of a list.
func (q Queries) SegmentsOf(l SegmentList, after model.Seq) iter.Seq[model.Segment] {
	return func(yield func(model.Segment) bool) {
		s, found := q.firstOf(l, after)
		for found && yield(s) {
			s, found = q.firstOf(l, s.Last)
		}
	}
}

func (q Queries) firstOf(l SegmentList, after model.Seq) (model.Segment, bool) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for last := range q.m.index.lasts[l].Ascend(btreemap.GT(after), btreemap.Max[model.Seq]()) {
		return *q.m.segmentEndingAt(last), true
	}
	return model.Segment{}, false
}

// ArchivedEnds returns the oldest segment in the archive and, if that is another, the newest. Without any it returns a kept file's object, if one is there.
func (q Queries) ArchivedEnds() (ends []model.Segment) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	oldest, _, _ := q.m.index.lasts[InArchive].Min()
	if newest, _, found := q.m.index.lasts[InArchive].Max(); found {
		for _, last := range slices.Compact([]model.Seq{oldest, newest}) {
			ends = append(ends, *q.m.segmentEndingAt(last))
		}
	} else if last, id, found := q.m.kept.inArchive.Min(); found {
		ends = append(ends, q.m.keptFile(&model.Segment{ID: id, Last: last}).Object())
	}
	return ends
}
