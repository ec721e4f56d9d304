package storage

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

const (
	// writeLimit is how long a draft may take to be written and copied.
	writeLimit = 5 * time.Minute
	// copyTime is ample for the other stores to fetch a draft.
	copyTime = time.Minute
)

// SegmentChange is a step in a segment's life. Exactly one of its actions is set.
type SegmentChange struct {
	Begin   *ledger.Draft  `cbor:",omitempty"`
	Written *model.Segment `cbor:",omitempty"`
	Abandon model.ExtentID `cbor:",omitempty"`
	// GiveUp needs Version5.
	GiveUp *model.SeqRange `cbor:",omitempty"`
	// SkipLost does nothing, but the logs of Version2 hold it.
	SkipLost bool `cbor:",omitempty"`
	// Archive alone names the archive. With Uploaded, it is where that segment now is.
	Archive  uint64         `cbor:",omitempty"`
	Uploaded *model.Segment `cbor:",omitempty"`
	// Uploading comes before Store is given the task. With Uploaded, Store is set if its first try has succeeded. They need Version5.
	Uploading *model.Segment `cbor:",omitempty"`
	Store     model.NodeID   `cbor:",omitempty"`
	// Level does nothing, but the logs of Version5 hold it. All that follow need Version6.
	Level uint64 `cbor:",omitempty"`
	// Settled are files of which no upload can still arrive: that of Store, or any if that is 0.
	Settled []model.Segment `cbor:",omitempty"`
	// Listed are archived segments, by name, whose Gone has changed.
	Listed []model.Segment `cbor:",omitempty"`
	// Reissue is an unlisted file that an erasure is to write again. The result has the new id.
	Reissue model.ExtentID `cbor:",omitempty"`
	// Backup comes before the state is copied for one, and Unvouched before the jump of a start that nothing vouches for. They need Version8.
	Backup, Unvouched bool `cbor:",omitempty"`
	// BackupInBucket is Backup for one that the relay saves itself, and Saved follows once that is whole. They need Version8.
	BackupInBucket bool               `cbor:",omitempty"`
	Saved          *model.SavedBackup `cbor:",omitempty"`
	// RenewUnknown keeps the unknown files for one retention from now. It needs Version8.
	RenewUnknown bool `cbor:",omitempty"`
}

// The list of drafts is replaced, never edited, because summaries hand it out.

func (m *Machine) ChangeSegment(c *SegmentChange) (model.Segment, error) {
	defer m.tendDrafts()
	switch {
	case c.Begin != nil:
		return m.beginDraft(*c.Begin), nil
	case c.Written != nil:
		return model.Segment{}, m.noteWritten(c.Written)
	case c.Abandon != 0:
		m.abandonDraft(c.Abandon)
		return model.Segment{}, nil
	case c.GiveUp != nil:
		m.giveUp(*c.GiveUp)
		return model.Segment{}, nil
	case c.SkipLost:
		return model.Segment{}, nil
	case c.Uploaded != nil:
		return model.Segment{}, m.noteUploaded(c)
	case c.Settled != nil:
		m.settleUploads(c.Settled, c.Store)
		return model.Segment{}, nil
	case c.Listed != nil:
		m.noteListed(c.Listed)
		return model.Segment{}, nil
	case c.Reissue != 0:
		id, err := m.reissue(c.Reissue)
		return model.Segment{ID: id}, err
	case c.Backup:
		m.changeBackups(func(b *Backups) { b.Newest = m.backupOfNow() })
		return model.Segment{}, nil
	case c.BackupInBucket:
		m.changeBackups(func(b *Backups) { b.InBucket = m.backupOfNow() })
		return model.Segment{}, nil
	case c.Saved != nil:
		m.changeBackups(func(b *Backups) { b.Saved = *c.Saved })
		return model.Segment{}, nil
	case c.RenewUnknown:
		m.renewUnknown()
		return model.Segment{}, nil
	case c.Unvouched:
		m.changeBackups(func(b *Backups) { b.Start, b.Unvouched = m.backupOfNow(), true })
		return model.Segment{}, nil
	case c.Uploading != nil:
		return model.Segment{}, m.noteUploading(c.Uploading, c.Store)
	}
	return model.Segment{}, m.useArchive(c.Archive)
}

// giveUp marks the segments that the loss is in, so that it does not cover those that replace them.
func (m *Machine) giveUp(lost model.SeqRange) {
	m.Totals.GivenUp = lost
	for rest := m.segmentsAbove(lost.After); len(rest) > 0 && rest[0].After < lost.Last; rest = rest[1:] {
		s := &rest[0]
		m.changeSegment(s, func() {
			s.SkipsLost = true
			if m.Reached(model.Version7) {
				earlier := cmp.Or(s.GivenUp, lost)
				s.GivenUp = model.SeqRange{After: min(earlier.After, lost.After), Last: min(max(earlier.Last, lost.Last), s.Last)}
			}
		})
	}
}

// stillMarked is the part of what was given up that ends with the last segment which is yet to be written again for it.
func (m *Machine) stillMarked() (left model.SeqRange) {
	lost := m.Totals.GivenUp
	for rest := m.segmentsAbove(lost.After); len(rest) > 0 && rest[0].After < lost.Last && m.Reached(model.Version6); rest = rest[1:] {
		if rest[0].SkipsLost {
			left = model.SeqRange{After: lost.After, Last: min(rest[0].Last, lost.Last)}
		}
	}
	return left
}

func (m *Machine) beginDraft(d ledger.Draft) model.Segment {
	e := m.Issue(d.Stores)
	e.Segment = true
	d.ID, d.History, d.Redactions, d.Begun = e.ID, m.Totals.History.ID, m.Totals.Redactions.Made, m.Totals.Now
	drafts := append(slices.Clone(m.Totals.Drafts), d)
	sort.SliceStable(drafts, func(i, j int) bool { return drafts[i].After < drafts[j].After })
	m.Totals.Drafts = drafts
	return d.Segment
}

func (m *Machine) noteWritten(s *model.Segment) error {
	i := slices.IndexFunc(m.Totals.Drafts, func(d ledger.Draft) bool { return d.ID == s.ID })
	if i < 0 {
		return control.ErrTaskOver
	}
	if e := m.extents[s.ID]; !e.Sealed {
		m.Totals.Drafts = slices.Clone(m.Totals.Drafts)
		m.Totals.Drafts[i].Contents = s.Contents
		m.sealFile(e, s.Size, m.Totals.Drafts[i].Writer)
	}
	return nil
}

func (m *Machine) sealFile(e *Row, size uint32, writer model.NodeID) {
	e.Sealed, e.Length, e.ReportsDue, e.Whole = true, model.PagedLength(size), m.Totals.Now+copyTime, []model.NodeID{writer}
	m.changeExtent(e)
}

func (m *Machine) abandonDraft(id model.ExtentID) {
	if m.removeDraft(id) {
		m.deleteExtent(id)
	}
}

func (m *Machine) removeDraft(id model.ExtentID) (found bool) {
	before := m.Totals.Drafts
	m.Totals.Drafts = slices.DeleteFunc(slices.Clone(before), func(d ledger.Draft) bool { return d.ID == id })
	return len(m.Totals.Drafts) < len(before)
}

// tendDrafts swaps in the drafts that are safe and next in turn, and gives up those that never will be.
func (m *Machine) tendDrafts() {
	for _, d := range m.Totals.Drafts {
		e, rewritten := m.extents[d.ID], m.spentThrough()
		old := m.segmentEndingAt(d.Last)
		wanted := (d.Replaces == 0 && d.Last > rewritten) || (old != nil && old.ID == d.Replaces)
		switch {
		case !wanted || !d.Archived && m.stalled(&d, e):
			m.abandonDraft(d.ID)
		case !d.Archived && !m.copied(e):
		case old != nil:
			m.removeDraft(d.ID)
			if d.Archived {
				m.deleteExtent(d.ID)
			}
			m.noteReplaced(ReplacedFile{ID: old.ID, History: old.History, Last: old.Last, Redactions: m.Totals.Redactions.Erased}, true)
			m.dropSegmentExtent(old)
			d.Uploads = m.retireUploads(old)
			m.changeSegment(old, func() { *old = d.Segment })
		case d.After <= rewritten:
			m.removeDraft(d.ID)
			m.dropOrder(d.Last)
			if last := m.Totals.GivenUp.Last; last > d.After && last <= d.Last {
				m.Totals.GivenUp = m.stillMarked() // it must not cover a later loss of the events between
			}
			d.After = max(d.After, m.Totals.Rewritten)
			m.segments, m.Totals.Rewritten = append(m.segments, d.Segment), d.Last
			m.storeSegment(&d.Segment)
		}
	}
}

func (m *Machine) serves(id model.NodeID) bool {
	n := m.Node(id)
	if n != nil && !m.Reached(model.Version5) { // a node without the role counted too
		return !n.Down && !n.Failing
	}
	return n != nil && n.Serves()
}

func (m *Machine) takes(id model.NodeID) bool {
	n := m.Node(id)
	return n != nil && n.Takes(model.Store)
}

// stalled reports that a draft is quicker begun again than waited for.
func (m *Machine) stalled(d *ledger.Draft, e *Row) bool {
	sources, late := e.Whole, m.Totals.Now-d.Begun > writeLimit
	if !e.Sealed {
		sources = []model.NodeID{d.Writer}
	}
	if !m.Reached(model.Version3) {
		return !slices.ContainsFunc(sources, m.serves) || late && !e.Sealed
	}
	return !m.copied(e) && (late || !slices.ContainsFunc(sources, m.takes) || !m.enough(e.Holders()))
}

func (m *Machine) enough(stores []model.NodeID) bool {
	view := model.View{Nodes: m.Members(), SyncCopies: m.Totals.SyncCopies} // which has zones only from Version6 on
	return view.Durable(func(n *model.Node) bool { return slices.Contains(stores, n.ID) && m.serves(n.ID) })
}

// copied reports that a draft is as safe as a batch must be. Before Version3 it waits for every store that could have it.
func (m *Machine) copied(e *Row) bool {
	awaited := func(id model.NodeID) bool { return m.serves(id) && !m.Node(id).Full && !slices.Contains(e.Whole, id) }
	return m.enough(e.Whole) && (m.Reached(model.Version3) || !slices.ContainsFunc(e.Stores, awaited))
}

func (m *Machine) storeSegment(s *model.Segment) {
	m.index.count(s, +1)
	m.Write.Blind.Set(ledger.Segments.ByNumber(uint64(s.Last)), codec.Marshal(s))
}

func (m *Machine) dropSegmentExtent(s *model.Segment) {
	if !s.Archived {
		m.deleteExtent(s.ID)
	}
}

func (m *Machine) trimSegments() {
	for len(m.segments) > 0 && m.segments[0].Last <= m.Totals.Trimmed {
		m.dropSegmentExtent(&m.segments[0])
		m.index.count(&m.segments[0], -1)
		m.Write.Blind.Delete(ledger.Segments.ByNumber(uint64(m.segments[0].Last)))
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
func (q Queries) Segments(after model.Seq, limit int) (control.Bounds, []model.Segment) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	rest := q.m.segmentsAbove(after)
	return q.m.Bounds(), slices.Clone(rest[:min(limit, len(rest))])
}

// SegmentsAbove yields the segments with events above after. It does not hold up Apply.
func (q Queries) SegmentsAbove(after model.Seq) iter.Seq[model.Segment] {
	const segmentsPerLock = 64
	return func(yield func(model.Segment) bool) {
		for _, page := q.Segments(after, 1); len(page) > 0; _, page = q.Segments(page[len(page)-1].Last, segmentsPerLock) {
			for _, s := range page {
				if !yield(s) {
					return
				}
			}
		}
	}
}
