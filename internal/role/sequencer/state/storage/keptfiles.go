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
	e.Segment, e.Kept, e.Used, d.Along = true, true, m.Totals.Now, nil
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

// keptTier has files by seq. No two overlap.
type keptTier []model.KeptFile

// above is the index of the first file with seqs above one.
func (t keptTier) above(after int64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Last > after })
}

func keptKey(f *model.KeptFile) []byte {
	return ledger.KeptFiles.ByNumber(uint64(f.Tier)<<56 | uint64(f.Last))
}

func hasFile(files []model.KeptFile, id model.ExtentID) bool {
	return slices.ContainsFunc(files, func(f model.KeptFile) bool { return f.ID == id })
}

func (m *Machine) canSwapKept(c *control.KeptChange) bool {
	unlisted := func(f model.KeptFile) bool {
		listed := m.keptFile(new(f.Object()))
		if listed != nil {
			f.Shelving = listed.Shelving // it may have moved meanwhile
		}
		return listed == nil || *listed != f
	}
	unsafe := func(f model.KeptFile) bool {
		outdated := f.Clean < m.kept.Clean && !c.Broken // the deaths that it needs may be gone
		return outdated || !hasFile(c.Remove, f.ID) && (m.keptDraft(f.ID) == nil || !m.copied(m.extents[f.ID]))
	}
	overlaps := func(f model.KeptFile) bool {
		tier := m.kept.tiers[f.Tier]
		for i := tier.above(f.After); i < len(tier) && tier[i].After < f.Last; i++ {
			if !hasFile(c.Remove, tier[i].ID) {
				return true
			}
		}
		return false
	}
	return !slices.ContainsFunc(c.Remove, unlisted) && !slices.ContainsFunc(c.Add, overlaps) && !slices.ContainsFunc(c.Add, unsafe)
}

func (m *Machine) swapKept(c *control.KeptChange) {
	for _, f := range c.Remove {
		if !slices.ContainsFunc(c.Add, func(next model.KeptFile) bool { return next.Tier == f.Tier && next.Last == f.Last }) {
			m.removeKept(f)
		}
	}
	for _, f := range c.Add {
		m.listKept(f)
	}
	m.kept.Drafts = slices.DeleteFunc(m.kept.Drafts, func(d keptDraft) bool { return hasFile(c.Add, d.ID) })
}

// listKept puts a file in the place of any that ends at the same seq, so that the tier's others need not move.
func (m *Machine) listKept(f model.KeptFile) {
	tier := &m.kept.tiers[f.Tier]
	f.Shelving = model.Shelving{History: m.Totals.History.ID}
	if i := tier.above(f.Last - 1); i == len(*tier) || (*tier)[i].Last != f.Last {
		*tier = slices.Insert(*tier, i, f)
	} else {
		old := (*tier)[i]
		if old.ID == f.ID {
			f.Shelving = old.Shelving
		} else {
			m.retireKept(old)
		}
		m.kept.count(&old, -1)
		(*tier)[i] = f
	}
	m.kept.count(&f, +1)
	m.Write.Blind.Set(keptKey(&f), codec.Marshal(&f))
}

// setGivenUp marks files of the first tier. No other is waited for.
func (m *Machine) setGivenUp(ids []model.ExtentID, givenUp bool) {
	ids = slices.Sorted(slices.Values(ids))
	for i := 0; i < len(m.kept.tiers[0]) && len(ids) > 0; i++ {
		f := &m.kept.tiers[0][i]
		if _, named := slices.BinarySearch(ids, f.ID); named {
			f.GivenUp = givenUp
			m.Write.Blind.Set(keptKey(f), codec.Marshal(f))
		}
	}
}

func (m *Machine) removeKept(f model.KeptFile) {
	m.retireKept(f)
	tier := &m.kept.tiers[f.Tier]
	i := tier.above(f.After)
	m.kept.count(&(*tier)[i], -1)
	*tier = slices.Delete(*tier, i, i+1)
	m.Write.Blind.Delete(keptKey(&f))
}

func (m *Machine) sumKept() {
	k := &m.kept
	k.Clean = k.cleans.least(k.Through)
	for _, s := range k.Scopes {
		if !s.Whole {
			k.Clean = min(k.Clean, s.Since)
		}
	}
	k.Purged = max(k.Purged, k.Clean)
}

// Kept answers control.ListKept, but for Due.
func (q Queries) Kept(query control.KeptQuery) *control.KeptList {
	m := q.m
	m.Mu.RLock()
	defer m.Mu.RUnlock()
	list := &control.KeptList{Keeping: m.kept.Keeping, Bounds: m.Bounds(), History: m.Totals.Lineage().ID, Rows: m.kept.rows, Size: m.kept.size, OnStores: m.kept.size - m.kept.archivedSize}
	list.DigestSize = m.kept.digestSize
	list.Files = m.appendKept(nil, query)
	if m.Reached(model.Version7) {
		list.Pauses = model.SeqRange{After: list.Upgraded, Last: list.Through}
	}
	return list
}

// appendKept fills the gaps of a tier from those below. A digest that cannot be read is a gap.
func (m *Machine) appendKept(files []control.PlacedFile, q control.KeptQuery) []control.PlacedFile {
	fillTo := func(last int64) {
		if q.Tier > 0 && !q.Only {
			files = m.appendKept(files, control.KeptQuery{SeqRange: model.SeqRange{After: q.After, Last: last}, Tier: q.Tier - 1})
		}
	}
	tier := m.kept.tiers[q.Tier]
	for _, f := range tier[tier.above(q.After):] {
		share := model.SeqRange{After: max(q.After, f.After), Last: min(q.Last, f.Last)}
		placed := control.PlacedFile{KeptFile: f, Share: share, Unheld: f.Gone != 0}
		if e := m.extents[f.ID]; e != nil {
			placed.Stores, placed.Unheld = e.Holders(), !slices.ContainsFunc(e.Whole, m.serves)
		}
		if share.After >= share.Last {
			break
		} else if placed.Unheld && q.Tier > 0 && !q.Only {
			continue
		}
		fillTo(share.After)
		if len(files) == control.MaxKeptListed {
			return files
		}
		files, q.After = append(files, placed), share.Last
	}
	fillTo(q.Last)
	return files
}

// KeptDrafted is the size of the files that are not listed yet, but for some. Added is that of all which replace none.
func (q Queries) KeptDrafted(but []model.ExtentID) (size, added int64) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for _, d := range q.m.kept.Drafts {
		if !slices.Contains(but, d.ID) {
			size += int64(d.Size)
		}
		if !d.Replaces {
			added += int64(d.Size)
		}
	}
	return size, added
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
	return q.m.kept.redactions.least(math.MaxInt64) >= int64(redactions) && !slices.ContainsFunc(q.m.kept.Drafts, func(d keptDraft) bool { return d.Redactions < redactions })
}
