package disk

import (
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Fetch gets records from another copy, as Read returns them.
type Fetch func(offset, limit uint32) ([]byte, error)

// Mend takes one step, of about extent.ReadSize, towards a copy that is sound up
// to its length. It checks the next records, or fetches them if they are missing or
// damaged, and syncs. It returns how many bytes that was, and whether the copy is
// now whole.
//
// It writes in place. The bytes at an offset are the same in every copy, so
// neither a crash nor a writer that is still appending can spoil what was good.
func (d *Disk) Mend(wanted model.Extent, fetch Fetch) (n int, whole bool, err error) {
	e, _ := d.ensure(wanted.ID)
	if before := d.state(e); before.Sound < wanted.Length {
		if n, err = d.mendAt(e, before, wanted, fetch); err != nil {
			return 0, false, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	whole = e.Sound >= wanted.Length
	if whole {
		e.Damaged, e.poisoned = false, false
	}
	return n, whole, nil
}

func (d *Disk) mendAt(e *entry, before entry, wanted model.Extent, fetch Fetch) (int, error) {
	offset := before.Sound
	limit := min(wanted.Length-offset, extent.ReadSize)
	records, err := d.Read(e.id, offset, limit, Once)
	fetched := err != nil
	if fetched {
		if records, err = d.fetchSound(before, wanted, limit, fetch); err != nil {
			return 0, err
		}
	}
	out, err := d.openOutput(e)
	if err != nil {
		return 0, err
	}
	defer out.file.Close()
	if fetched || before.poisoned {
		if err := out.write(offset, records); err != nil {
			return 0, err
		}
		defer evict(out.file, offset, uint32(len(records)))
	}
	return len(records), out.sync(offset, offset+uint32(len(records)))
}

func (d *Disk) fetchSound(e entry, wanted model.Extent, limit uint32, fetch Fetch) ([]byte, error) {
	fits := d.canRereplicate
	if wanted.ReportsDue != 0 { // a first copy, for which a new segment waits
		fits = d.CanRewrite
	}
	if wanted.Length > e.Size && !fits(wanted.Length-e.Size) {
		return nil, extent.ErrFull
	}
	records, err := fetch(e.Sound, limit)
	if err != nil {
		return nil, err
	}
	if records, err = extent.SoundPrefix(e.id, e.Sound, records); len(records) == 0 {
		return nil, errors.Join(fmt.Errorf("fetched no record of extent %d at offset %d", e.id, e.Sound), err)
	}
	return records, nil
}
