package state

import (
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// writeLimit is how long a draft may take to be written and copied.
	writeLimit = 5 * time.Minute
	// copyTime is ample for the other stores to fetch a draft.
	copyTime = time.Minute
)

// Draft is a segment that no reader uses yet. One store writes it to an extent, and the
// others fetch their copies as they would repair one. It is then swapped in.
type Draft struct {
	model.Segment
	Writer   model.NodeID
	Stores   []model.NodeID
	Replaces model.ExtentID `cbor:",omitempty"` // a segment of the same seqs; 0 if they are still in extents
	Begun    time.Duration
}

// SegmentChange is a step in a segment's life. Exactly one of its actions is set.
type SegmentChange struct {
	Begin   *Draft         `cbor:",omitempty"`
	Written *model.Segment `cbor:",omitempty"`
	Abandon model.ExtentID `cbor:",omitempty"`
	// SkipLost does nothing, but the logs of Version2 hold it.
	SkipLost bool `cbor:",omitempty"`
	// Archive alone names the archive. With Uploaded, it is where that segment now is.
	Archive  uint64         `cbor:",omitempty"`
	Uploaded *model.Segment `cbor:",omitempty"`
}

// The list of drafts is replaced, never edited, because summaries hand it out.

func (m *Machine) changeSegment(c *SegmentChange) (model.Segment, error) {
	defer m.tendDrafts()
	switch {
	case c.Begin != nil:
		return m.beginDraft(*c.Begin), nil
	case c.Written != nil:
		return model.Segment{}, m.noteWritten(c.Written)
	case c.Abandon != 0:
		m.abandonDraft(c.Abandon)
		return model.Segment{}, nil
	case c.SkipLost:
		return model.Segment{}, nil
	case c.Uploaded != nil:
		return model.Segment{}, m.noteUploaded(c.Uploaded, c.Archive)
	}
	return model.Segment{}, m.useArchive(c.Archive)
}

func (m *Machine) beginDraft(d Draft) model.Segment {
	m.totals.LastExtent++
	d.ID, d.Redactions, d.Begun = m.totals.LastExtent, m.totals.Redactions.Made, m.totals.Now
	e := &extentRow{Extent: model.Extent{ID: d.ID, Stores: d.Stores}, Segment: true}
	m.extents[e.ID] = e
	m.changeExtent(e)
	drafts := append(slices.Clone(m.totals.Drafts), d)
	sort.SliceStable(drafts, func(i, j int) bool { return drafts[i].After < drafts[j].After })
	m.totals.Drafts = drafts
	return d.Segment
}

func (m *Machine) noteWritten(s *model.Segment) error {
	i := slices.IndexFunc(m.totals.Drafts, func(d Draft) bool { return d.ID == s.ID })
	if i < 0 {
		return control.ErrTaskOver
	}
	if e := m.extents[s.ID]; !e.Sealed {
		m.totals.Drafts = slices.Clone(m.totals.Drafts)
		m.totals.Drafts[i].Contents = s.Contents
		e.Sealed, e.Length, e.ReportsDue = true, model.PagedLength(s.Size), m.totals.Now+copyTime
		e.Whole = []model.NodeID{m.totals.Drafts[i].Writer}
		m.changeExtent(e)
	}
	return nil
}

func (m *Machine) abandonDraft(id model.ExtentID) {
	if m.removeDraft(id) {
		m.deleteExtent(id)
	}
}

func (m *Machine) removeDraft(id model.ExtentID) (found bool) {
	before := m.totals.Drafts
	m.totals.Drafts = slices.DeleteFunc(slices.Clone(before), func(d Draft) bool { return d.ID == id })
	return len(m.totals.Drafts) < len(before)
}

// tendDrafts swaps in the drafts that are safe and next in turn, and gives up those that never will be.
func (m *Machine) tendDrafts() {
	for _, d := range m.totals.Drafts {
		e, rewritten := m.extents[d.ID], max(m.totals.Rewritten, m.totals.Trimmed)
		old := m.segmentEndingAt(d.Last)
		wanted := (d.Replaces == 0 && d.Last > rewritten) || (old != nil && old.ID == d.Replaces)
		switch {
		case !wanted || m.stalled(&d, e):
			m.abandonDraft(d.ID)
		case !m.copied(e):
		case old != nil:
			m.removeDraft(d.ID)
			m.dropSegmentExtent(old)
			*old = d.Segment
			m.storeSegment(old)
		case d.After <= rewritten:
			m.removeDraft(d.ID)
			m.dropOrder(d.Last)
			d.After = max(d.After, m.totals.Rewritten)
			m.segments, m.totals.Rewritten = append(m.segments, d.Segment), d.Last
			m.storeSegment(&d.Segment)
		}
	}
}

func (m *Machine) serves(id model.NodeID) bool {
	n := m.nodes[id]
	return n != nil && n.Serves()
}

func (m *Machine) takes(id model.NodeID) bool {
	n := m.nodes[id]
	return n != nil && n.Takes(model.Store)
}

// stalled reports that a draft is quicker begun again than waited for.
func (m *Machine) stalled(d *Draft, e *extentRow) bool {
	sources, late := e.Whole, m.totals.Now-d.Begun > writeLimit
	if !e.Sealed {
		sources = []model.NodeID{d.Writer}
	}
	if !m.reached(model.Version3) {
		return !slices.ContainsFunc(sources, m.serves) || late && !e.Sealed
	}
	return !m.copied(e) && (late || !slices.ContainsFunc(sources, m.takes) || !m.enough(e.Holders()))
}

func (m *Machine) enough(stores []model.NodeID) bool {
	return model.Count(stores, m.serves) >= max(m.totals.SyncCopies, 1)
}

// copied reports that a draft is as safe as a batch must be. Before Version3 it waits for every store that could have it.
func (m *Machine) copied(e *extentRow) bool {
	awaited := func(id model.NodeID) bool { return m.serves(id) && !m.nodes[id].Full && !slices.Contains(e.Whole, id) }
	return m.enough(e.Whole) && (m.reached(model.Version3) || !slices.ContainsFunc(e.Stores, awaited))
}

func (m *Machine) useArchive(id uint64) error {
	if id != m.totals.Archive && slices.ContainsFunc(m.segments, func(s model.Segment) bool { return s.Archived }) {
		return control.ErrOtherArchive
	}
	m.totals.Archive = id
	return nil
}

func (m *Machine) noteUploaded(uploaded *model.Segment, archive uint64) error {
	s := m.segmentEndingAt(uploaded.Last)
	switch {
	case s == nil || s.ID != uploaded.ID:
		return control.ErrTaskOver
	case archive != m.totals.Archive:
		return control.ErrOtherArchive
	}
	m.dropSegmentExtent(s)
	s.Archived = true
	m.storeSegment(s)
	return nil
}

func (m *Machine) storeSegment(s *model.Segment) {
	m.write.Blind.Set(segmentTable.byNumber(uint64(s.Last)), codec.Marshal(s))
}

func (m *Machine) dropSegmentExtent(s *model.Segment) {
	if !s.Archived {
		m.deleteExtent(s.ID)
	}
}

func (m *Machine) trimSegments() {
	for len(m.segments) > 0 && m.segments[0].Last <= m.totals.Trimmed {
		m.dropSegmentExtent(&m.segments[0])
		m.write.Blind.Delete(segmentTable.byNumber(uint64(m.segments[0].Last)))
		m.segments = m.segments[1:]
	}
}

func (m *Machine) segmentsAbove(after model.Seq) []model.Segment {
	return m.segments[sort.Search(len(m.segments), func(i int) bool { return m.segments[i].Last > after }):]
}

func (m *Machine) segmentEndingAt(last model.Seq) *model.Segment {
	if rest := m.segmentsAbove(last - 1); len(rest) > 0 && rest[0].Last == last {
		return &rest[0]
	}
	return nil
}

// Segments returns up to limit segments, from the one that holds the first seq above after, and the bounds that go with them.
func (m *Machine) Segments(after model.Seq, limit int) (control.Bounds, []model.Segment) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	rest := m.segmentsAbove(after)
	return m.bounds(), slices.Clone(rest[:min(limit, len(rest))])
}

// EachSegment visits the segments with events above after, until visit returns false. It does not hold up Apply.
func (m *Machine) EachSegment(after model.Seq, visit func(*model.Segment) bool) {
	const segmentsPerLock = 256
	page := make([]model.Segment, segmentsPerLock)
	for len(page) == segmentsPerLock {
		m.mu.RLock()
		page = page[:copy(page, m.segmentsAbove(after))]
		m.mu.RUnlock()
		for i := range page {
			after = page[i].Last
			if !visit(&page[i]) {
				return
			}
		}
	}
}

// Garbage returns those of an archive's objects that no segment uses, or ever will.
func (m *Machine) Garbage(objects []model.Segment) []model.Segment {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(objects), func(object model.Segment) bool {
		s := m.segmentEndingAt(object.Last)
		return object.ID > m.totals.LastExtent || (s != nil && s.ID == object.ID)
	})
}
