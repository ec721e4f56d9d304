package storage

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The archive takes a kept file for a segment, and so uploads, lists, plugs and deletes it like one.

// A file of the log's newest rows that is smaller than settledSize stays on the stores for settleTime, since most are merged by then.
const settledSize, settleTime = 16 << 20, time.Minute

func (m *Machine) keptFile(object *model.Segment) *model.KeptFile {
	if tier, last := object.KeptPlace(); tier <= model.TopTier {
		files := m.kept.tiers[tier]
		if i := files.above(last - 1); i < len(files) && files[i].ID == object.ID {
			return &files[i]
		}
	}
	return nil
}

// keptObject returns a file's object with its uploads, or nil. Once the file is retired only those are left, under no id.
func (m *Machine) keptObject(name *model.Segment) (s *model.Segment) {
	if f := m.keptFile(name); f != nil {
		s = new(f.Object())
	}
	for _, uploading := range m.kept.Uploading {
		if uploading.Uploads[0].File != name.ID {
			continue
		} else if s == nil {
			return &uploading
		}
		s.Uploads = uploading.Uploads
	}
	return s
}

func (m *Machine) changeKeptObject(s *model.Segment, change func()) {
	if len(s.Uploads) > 0 {
		m.kept.Uploading = slices.DeleteFunc(m.kept.Uploading, func(other model.Segment) bool { return other.Uploads[0].File == s.Uploads[0].File })
	}
	change()
	if len(s.Uploads) > 0 {
		m.kept.Uploading = append(m.kept.Uploading, *s)
	}
	if f := m.keptFile(s); f != nil {
		m.kept.count(f, -1)
		f.Archived, f.Gone = s.Archived, s.Gone
		m.kept.count(f, +1)
		m.Write.Blind.Set(keptKey(f), codec.Marshal(f))
	}
	m.storeKept()
}

// retireKept takes a file that is still listed. It leaves its object to the next full sweep.
func (m *Machine) retireKept(f model.KeptFile) {
	s := m.keptObject(new(f.Object()))
	file := ReplacedFile{ID: f.ID, History: s.History, Redactions: f.Redactions, Kept: true}
	if !s.Archived {
		file.OnStores = s.Size
	}
	m.noteReplaced(file, true)
	m.dropSegmentExtent(s)
	if len(s.Uploads) > 0 { // any later redaction may cover some of its rows
		m.changeKeptObject(s, func() {
			*s = model.Segment{Last: s.Last, LastTime: m.Totals.Now, Redactions: math.MaxUint64, Uploads: m.retireUploads(s)}
		})
	}
}

// expireKeptUploads gives a retired file's uploads as long to arrive as a segment's have.
func (m *Machine) expireKeptUploads(retention time.Duration) (expired bool) {
	before := len(m.kept.Uploading)
	m.kept.Uploading = slices.DeleteFunc(m.kept.Uploading, func(s model.Segment) bool { return s.ID == 0 && m.Totals.Now-s.LastTime > retention })
	return len(m.kept.Uploading) < before
}

// KeptUploads returns the objects of kept files that have any.
func (q Queries) KeptUploads() []model.Segment {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return slices.Clone(q.m.kept.Uploading)
}

// KeptObjects yields those behind one that are in the archive, or else those that are due to move there. It does not hold up Apply.
func (q Queries) KeptObjects(archived bool, after model.Seq) iter.Seq[model.Segment] {
	return func(yield func(model.Segment) bool) {
		s, found := q.firstKeptObject(archived, after)
		for found && yield(s) {
			s, found = q.firstKeptObject(archived, s.Last)
		}
	}
}

func (q Queries) firstKeptObject(archived bool, after model.Seq) (model.Segment, bool) {
	m := q.m
	m.Mu.RLock()
	defer m.Mu.RUnlock()
	for last, id := range m.kept.objectsOf(archived).Ascend(btreemap.GT(after), btreemap.Max[model.Seq]()) {
		f := m.keptFile(&model.Segment{ID: id, Last: last})
		if archived || f.Size >= settledSize || m.kept.Through-f.Last >= settleTime.Microseconds() || m.Totals.Now-m.extents[id].Used >= settleTime {
			return f.Object(), true
		}
	}
	return model.Segment{}, false
}

// CanRemakeKept reports whether other files or the window have all the rows of an object.
func (q Queries) CanRemakeKept(object *model.Segment) bool {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	f := q.m.keptFile(object)
	return f != nil && (f.Tier > 0 || f.InWindow(&q.m.kept.Keeping, q.m.Totals.Trimmed))
}
