package storage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A segment's list of uploads is replaced, never edited, because queries hand it out.

func (m *Machine) useArchive(id uint64) error {
	if id != m.Totals.Archive && m.index.Archived > 0 {
		return control.ErrOtherArchive
	}
	m.Totals.Archive = id
	return nil
}

func (m *Machine) noteUploading(wanted *model.Segment, store model.NodeID) error {
	s := m.segmentEndingAt(wanted.Last)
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
	s := m.segmentEndingAt(c.Uploaded.Last)
	if c.Store != 0 && m.Reached(model.Version6) { // also if the file was retired meanwhile
		m.settleUploads([]model.Segment{*c.Uploaded}, c.Store)
	}
	switch {
	case s == nil || s.ID != c.Uploaded.ID:
		return control.ErrTaskOver
	case c.Archive != m.Totals.Archive:
		return control.ErrOtherArchive
	}
	m.dropSegmentExtent(s)
	m.changeSegment(s, func() { s.Archived = true })
	m.dropUploads(s, func(u model.Upload) bool { return u == model.Upload{File: s.ID, Store: c.Store} })
	return nil
}

func (m *Machine) settleUploads(files []model.Segment, store model.NodeID) {
	for _, file := range files {
		if s := m.segmentEndingAt(file.Last); s != nil {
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
		if s := m.segmentEndingAt(found.Last); s != nil && s.ID == found.ID && s.Archived {
			m.changeSegment(s, func() { s.Gone = found.Gone })
		}
	}
}

// Garbage returns those of an archive's objects that no segment uses, or ever will.
func (q Queries) Garbage(objects []model.Segment) []model.Segment {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(objects), func(object model.Segment) bool {
		s := q.m.segmentEndingAt(object.Last)
		return s != nil && s.ID == object.ID && s.History == object.History
	})
}
