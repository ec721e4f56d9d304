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
// damaged, and syncs. It reports whether the copy is now whole. Urgent is as for Fits.
//
// It writes in place. The bytes at an offset are the same in every copy, so
// neither a crash nor a writer that is still appending can spoil what was good.
func (d *Disk) Mend(wanted model.Extent, urgent bool, fetch Fetch) (whole bool, err error) {
	e, _ := d.ensure(wanted.ID)
	if before := d.state(e); before.Sound < wanted.Length {
		if err := d.mendAt(e, before, wanted, urgent, fetch); err != nil {
			return false, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	whole = e.Sound >= wanted.Length
	if whole {
		e.Damaged, e.poisoned = false, false
	}
	return whole, nil
}

func (d *Disk) mendAt(e *entry, before entry, wanted model.Extent, urgent bool, fetch Fetch) error {
	offset := before.Sound
	limit := min(wanted.Length-offset, extent.ReadSize)
	records, err := d.Read(e.id, offset, limit, Once)
	fetched := err != nil
	if fetched {
		if wanted.Length > before.Size && !d.Fits(wanted.Length-before.Size, urgent) {
			return extent.ErrFull
		}
		if records, err = fetchSound(before, limit, fetch); err != nil {
			return err
		}
	}
	out, err := d.openOutput(e)
	if err != nil {
		return err
	}
	defer out.file.Close()
	if fetched || before.poisoned {
		if err := out.write(offset, records); err != nil {
			return err
		}
		defer evict(out.file, offset, uint32(len(records)))
	}
	return out.sync(offset, offset+uint32(len(records)))
}

func fetchSound(e entry, limit uint32, fetch Fetch) ([]byte, error) {
	records, err := fetch(e.Sound, limit)
	if err != nil {
		return nil, err
	}
	if records, err = extent.SoundPrefix(e.id, e.Sound, records); len(records) == 0 {
		return nil, errors.Join(fmt.Errorf("fetched no record of extent %d at offset %d", e.id, e.Sound), err)
	}
	return records, nil
}
