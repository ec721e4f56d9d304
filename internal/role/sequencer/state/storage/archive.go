package storage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A segment's list of uploads is replaced, never edited, because queries hand it out.

// objectAt returns what now stands in the place of a segment or a kept file, or nil.
func (m *Machine) objectAt(name *model.Segment) *model.Segment {
	if model.IsKeptObject(name.Last) {
		return m.keptObject(name)
	}
	return m.segmentEndingAt(name.Last)
}

// Object returns the segment that has another's last seq, or a kept file's object as it is now. It may be the zero value.
func (q Queries) Object(name *model.Segment) model.Segment {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	if s := q.m.objectAt(name); s != nil {
		return *s
	} else if rest := q.m.segmentsAbove(name.Last - 1); len(rest) > 0 {
		return rest[0]
	}
	return model.Segment{}
}

func (m *Machine) useArchive(id uint64) error {
	if id != m.Totals.Archive && m.index.Archived+m.kept.inArchive.Len() > 0 {
		return control.ErrOtherArchive
	}
	m.Totals.Archive = id
	return nil
}

// draftOf returns the index of the draft with a name, or -1.
func (m *Machine) draftOf(name *model.Segment) int {
	return slices.IndexFunc(m.Totals.Drafts, func(d ledger.Draft) bool { return d.ID == name.ID && d.History == name.History && d.Last == name.Last })
}

func (m *Machine) noteUploading(wanted *model.Segment, store model.NodeID) error {
	s := m.objectAt(wanted)
	if i := m.draftOf(wanted); i >= 0 && s != nil {
		// It counts as a retired file's until the draft takes the segment's place, which it may never do.
		upload := model.Upload{File: wanted.ID, Store: store, History: wanted.History, Erased: m.Totals.Drafts[i].Redactions}
		if !slices.Contains(s.Uploads, upload) { // the call may be repeated
			m.changeSegment(s, func() { s.Uploads = append(slices.Clone(s.Uploads), upload) })
		}
		return nil
	}
	if s == nil || s.ID != wanted.ID || s.Archived {
		return control.ErrTaskOver
	}
	others := slices.DeleteFunc(slices.Clone(s.Uploads), func(u model.Upload) bool { return u.File == s.ID && u.Store == store })
	m.changeSegment(s, func() {
		s.Uploads = append(others, model.Upload{File: s.ID, Store: store, Again: len(others) < len(s.Uploads)})
	})
	return nil
}

func (m *Machine) noteUploaded(c *SegmentChange) error {
	if c.Store != 0 && m.Reached(model.Version6) { // also if the file was retired meanwhile
		m.settleUploads([]model.Segment{*c.Uploaded}, c.Store)
	}
	s, draft := m.objectAt(c.Uploaded), m.draftOf(c.Uploaded)
	switch {
	case s == nil || s.ID != c.Uploaded.ID && draft < 0:
		return control.ErrTaskOver
	case c.Archive != m.Totals.Archive:
		return control.ErrOtherArchive
	case draft >= 0: // tendDrafts swaps it in
		m.Totals.Drafts = slices.Clone(m.Totals.Drafts)
		m.Totals.Drafts[draft].Contents, m.Totals.Drafts[draft].Archived = c.Uploaded.Contents, true
		return nil
	}
	m.dropSegmentExtent(s)
	m.changeSegment(s, func() { s.Archived = true })
	m.dropUploads(s, func(u model.Upload) bool { return u == model.Upload{File: s.ID, Store: c.Store} })
	return nil
}

func (m *Machine) settleUploads(files []model.Segment, store model.NodeID) {
	for _, file := range files {
		if s := m.objectAt(&file); s != nil {
			m.dropUploads(s, func(u model.Upload) bool { return u.File == file.ID && (store == 0 || u.Store == store && !u.Again) })
		}
	}
}

func (m *Machine) dropUploads(s *model.Segment, settled func(model.Upload) bool) {
	m.changeSegment(s, func() {
		if s.Uploads = slices.DeleteFunc(slices.Clone(s.Uploads), settled); len(s.Uploads) == 0 {
			s.Uploads = nil // as it is loaded
		}
	})
}

// retireUploads returns the uploads of a segment for the one that replaces it.
func (m *Machine) retireUploads(old *model.Segment) []model.Upload {
	uploads := slices.Clone(old.Uploads)
	for i := range uploads {
		if uploads[i].File == old.ID && m.Reached(model.Version6) {
			uploads[i].History, uploads[i].Erased = old.History, m.Totals.Redactions.Erased
		}
	}
	return uploads
}

func (m *Machine) noteListed(listed []model.Segment) {
	for _, found := range listed {
		if s := m.objectAt(&found); s != nil && s.ID == found.ID && s.Archived {
			m.changeSegment(s, func() { s.Gone = found.Gone })
		}
	}
}

// Garbage returns those of an archive's objects that no segment uses, or ever will.
func (q Queries) Garbage(objects []model.Segment) []model.Segment {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(objects), func(object model.Segment) bool {
		s := q.m.objectAt(&object)
		return s != nil && s.ID == object.ID && s.History == object.History || q.m.draftOf(&object) >= 0
	})
}
