package disk

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Amend is Keep for an urgent file that is another's with some edits, and no shorter. It writes only the pages that differ,
// and leaves the base as it is. The old bytes of those pages go when the base is removed. After a failure there is no new copy.
func (d *Disk) Amend(id, base model.ExtentID, baseSize uint32, edits model.Edits) error {
	lender, known := d.find(base)
	if known.Size != model.PagedLength(baseSize) || known.Damaged || id <= base {
		return fmt.Errorf("the store has no whole copy of extent %d", base)
	}
	e, isNew := d.ensure(id)
	if !isNew {
		return fmt.Errorf("extent %d was begun already", id)
	}
	d.addWriters(e, 1)
	defer d.addWriters(e, -1)
	if err := d.amend(e, lender, baseSize, edits); err != nil {
		return errors.Join(err, d.Remove(id))
	}
	return nil
}

func (d *Disk) amend(e, base *entry, baseSize uint32, edits model.Edits) error {
	var pages []uint32
	for _, edit := range edits {
		for page := edit.Offset / model.PageSize; page*model.PageSize < edit.End(); page++ {
			pages = append(pages, page)
		}
	}
	slices.Sort(pages)
	pages, size := slices.Compact(pages), model.PagedLength(edits.Size(baseSize))
	amendment := amendmentHead(size, pages)
	headSize := len(amendment)
	for offset, length := range runsOf(pages, size) {
		start, data := model.PagedSize(offset), make([]byte, model.PagedSize(length))
		if start < baseSize {
			old, err := extent.ReadPages(start, min(uint32(len(data)), baseSize-start), func(offset, limit uint32) ([]byte, error) {
				return d.Read(base.id, offset, limit, Uncached)
			})
			if err != nil {
				return err
			}
			copy(data, old)
		}
		edits.Apply(data, start)
		amendment = extent.AppendPages(amendment, e.id, offset, data)
	}
	if !d.Fits(uint32(len(amendment)), true) {
		return extent.ErrFull
	} else if err := d.files.amend(e.id, base.id, amendment); err != nil {
		return err
	}

	d.mu.Lock()
	d.resize(e, size)
	if !base.removed && !e.removed {
		e.borrowed, base.heirs = int64(size)-int64(len(amendment)), append(base.heirs, e)
		d.space.add(-e.borrowed)
	}
	e.Sound = size
	d.mu.Unlock()

	records := amendment[headSize:]
	for offset, length := range runsOf(pages, size) {
		if err := d.readBack(e.id, offset, records[:length]); err != nil {
			return err
		}
		records = records[length:]
	}
	// The heir will count as whole, and the scrub begins anew with it, so the pages that it shares are checked too.
	for offset := uint32(0); offset < size; {
		shared, err := d.Read(e.id, offset, min(size-offset, extent.ReadSize), Uncached)
		if err != nil {
			return err
		}
		offset += uint32(len(shared))
	}
	return nil
}

// runsOf yields the offset and length of each run of adjacent pages, in a copy of some size.
func runsOf(pages []uint32, size uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(offset, length uint32) bool) {
		for rest := pages; len(rest) > 0 && int64(rest[0])*pageRecord < int64(size); {
			n, offset := uint32(1), rest[0]*pageRecord
			for int(n) < len(rest) && rest[n] == rest[0]+n && n < syncStep/pageRecord {
				n++
			}
			if rest = rest[n:]; !yield(offset, min(n*pageRecord, size-offset)) {
				return
			}
		}
	}
}
