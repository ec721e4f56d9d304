package storage

import (
	"math"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A kept file lies in an extent as a segment does, and so is copied, spread over zones and scrubbed like one.

func (m *Machine) beginKept(d control.KeptDraft, stores []model.NodeID) (model.Extent, error) {
	if d.Redactions != m.Totals.Redactions.Made {
		return model.Extent{}, control.ErrKeepingMoved
	}
	for _, id := range d.Along {
		if earlier := m.keptDraft(id); earlier != nil {
			earlier.Begun = m.Totals.Now
		}
	}
	e := m.Issue(stores)
	e.Segment, d.Along = true, nil
	m.kept.Drafts = append(m.kept.Drafts, keptDraft{d, e.ID, stores[0], m.Totals.Now})
	return e.Extent, nil
}

func (m *Machine) keptDraft(id model.ExtentID) *keptDraft {
	if i := slices.IndexFunc(m.kept.Drafts, func(d keptDraft) bool { return d.ID == id }); i >= 0 {
		return &m.kept.Drafts[i]
	}
	return nil
}

func (m *Machine) sealKept(id model.ExtentID) error {
	d := m.keptDraft(id)
	if d == nil {
		return control.ErrKeepingMoved
	}
	if e := m.extents[id]; !e.Sealed {
		m.sealFile(e, d.Size, d.Writer)
	}
	return nil
}

func (m *Machine) expireKeptDrafts() (expired bool) {
	m.kept.Drafts = slices.DeleteFunc(m.kept.Drafts, func(d keptDraft) bool {
		stalled := m.Totals.Now-d.Begun > copyTime || !m.serves(d.Writer) || !m.enough(m.extents[d.ID].Holders())
		if stalled {
			m.deleteExtent(d.ID)
			expired = true
		}
		return stalled
	})
	return expired
}

// keptAbove is the index of the first file with seqs above one.
func (m *Machine) keptAbove(after int64) int {
	return sort.Search(len(m.kept.files), func(i int) bool { return m.kept.files[i].Last > after })
}

func hasFile(files []model.KeptFile, id model.ExtentID) bool {
	return slices.ContainsFunc(files, func(f model.KeptFile) bool { return f.ID == id })
}

func (m *Machine) canSwapKept(c *control.KeptChange) bool {
	unlisted := func(f model.KeptFile) bool {
		i := m.keptAbove(f.After)
		return i == len(m.kept.files) || m.kept.files[i] != f
	}
	unsafe := func(f model.KeptFile) bool {
		return !hasFile(c.Remove, f.ID) && (m.keptDraft(f.ID) == nil || !m.copied(m.extents[f.ID]))
	}
	return !slices.ContainsFunc(c.Remove, unlisted) && !slices.ContainsFunc(c.Add, unsafe)
}

func (m *Machine) swapKept(c *control.KeptChange) {
	for _, f := range c.Remove {
		if m.unlistKept(f); !hasFile(c.Add, f.ID) {
			m.deleteExtent(f.ID)
		}
	}
	for _, f := range c.Add {
		m.kept.files = slices.Insert(m.kept.files, m.keptAbove(f.After), f)
		m.Write.Blind.Set(ledger.KeptFiles.ByNumber(uint64(f.Last)), codec.Marshal(&f))
	}
	m.kept.Drafts = slices.DeleteFunc(m.kept.Drafts, func(d keptDraft) bool { return hasFile(c.Add, d.ID) })
}

func (m *Machine) unlistKept(f model.KeptFile) {
	i := m.keptAbove(f.After)
	m.kept.files = slices.Delete(m.kept.files, i, i+1)
	m.Write.Blind.Delete(ledger.KeptFiles.ByNumber(uint64(f.Last)))
}

func (m *Machine) sumKept() {
	k := &m.kept
	k.Clean, k.rows, k.size, k.redactions = k.Through, 0, 0, math.MaxUint64
	for i := range k.files {
		f := &k.files[i]
		k.Clean, k.rows, k.size, k.redactions = min(k.Clean, f.Clean), k.rows+int64(f.Rows-f.Deaths), k.size+int64(f.Size), min(k.redactions, f.Redactions)
	}
	for _, s := range k.Scopes {
		if !s.Whole {
			k.Clean = min(k.Clean, s.Since)
		}
	}
}

// Kept answers control.ListKept, but for Due.
func (q Queries) Kept(seqs model.SeqRange) *control.KeptList {
	m := q.m
	m.Mu.RLock()
	defer m.Mu.RUnlock()
	list := &control.KeptList{Keeping: m.kept.Keeping, Bounds: m.Bounds(), History: m.Totals.History.ID, Rows: m.kept.rows, Size: m.kept.size}
	for _, f := range m.kept.files[m.keptAbove(seqs.After):] {
		if f.After >= seqs.Last || len(list.Files) == control.MaxKeptListed {
			break
		}
		e := m.extents[f.ID]
		list.Files = append(list.Files, control.PlacedFile{KeptFile: f, Stores: e.Holders(), Unheld: !slices.ContainsFunc(e.Whole, m.serves)})
	}
	return list
}

// KeptDraftSettled reports that a draft has its copies, or never will.
func (q Queries) KeptDraftSettled(id model.ExtentID) (settled, copied bool) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	if q.m.keptDraft(id) == nil {
		return true, false
	}
	copied = q.m.copied(q.m.extents[id])
	return copied, copied
}

// KeptErased reports whether the kept files and their drafts hold nothing that so many redactions cover.
func (q Queries) KeptErased(redactions uint64) bool {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.kept.redactions >= redactions && !slices.ContainsFunc(q.m.kept.Drafts, func(d keptDraft) bool { return d.Redactions < redactions })
}
