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
// to length. It checks the next records, or fetches them if they are missing or
// damaged, and syncs. It returns how many bytes that was, and whether the copy is
// now whole.
//
// It writes in place. The bytes at an offset are the same in every copy, so
// neither a crash nor a writer that is still appending can spoil what was good.
func (d *Disk) Mend(id model.ExtentID, length uint32, fetch Fetch) (n int, whole bool, err error) {
	e, _ := d.ensure(id)
	if before := d.state(e); before.Sound < length {
		if n, err = d.mendAt(e, before, length, fetch); err != nil {
			return 0, false, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if whole = e.Sound >= length; whole {
		e.Damaged, e.poisoned = false, false
	}
	return n, whole, nil
}

func (d *Disk) mendAt(e *entry, before entry, length uint32, fetch Fetch) (int, error) {
	offset := before.Sound
	limit := min(length-offset, extent.ReadSize)
	records, err := d.Read(e.id, offset, limit, Once)
	fetched := err != nil
	if fetched {
		if records, err = d.fetchSound(before, length, limit, fetch); err != nil {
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

func (d *Disk) fetchSound(e entry, length, limit uint32, fetch Fetch) ([]byte, error) {
	if length > e.Size && !d.CanSpare(length-e.Size) {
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

// CanSpare reports whether repair or rewriting may take n more bytes. It must not be what
// makes the store refuse live writes.
func (d *Disk) CanSpare(n uint32) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(n) <= d.space.room()-d.space.margin()
}
