package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Caching says how a read treats the page cache.
type Caching uint8

const (
	// Cached is for the live tail, which several edges read.
	Cached Caching = iota
	// Once is for history: its pages are the first to make room for others.
	Once
	// Uncached reads the disk itself, and leaves nothing in the cache.
	Uncached
)

// Read returns whole, sound records from the one at offset on: at least one, and otherwise at most limit bytes.
// It returns extent.ErrNoRecord only if the file is missing, lacks the record, or fails a checksum there,
// and then extent.ErrCorrupt too. Any other error says nothing of what the file holds, and is
// extent.ErrUnreadable once it has lasted. Each fault shows in Copies.
func (d *Disk) Read(id model.ExtentID, offset, limit uint32, caching Caching) ([]byte, error) {
	e, known := d.find(id)
	if offset >= known.Size {
		return nil, d.lack(known, fmt.Errorf("it has %d bytes of extent %d", known.Size, id))
	}
	records, err := d.readFile(id, offset, min(limit, extent.ReadSize), known.Size-offset, caching)
	if errors.Is(err, extent.ErrCorrupt) && caching != Uncached { // only the page cache may be wrong
		return d.Read(id, offset, limit, Uncached)
	}
	if isFault(err) {
		d.noteDamage(e, offset+uint32(len(records)))
	}
	if len(records) > 0 {
		d.failures.forget(id, offset, len(records))
		return records, nil
	}
	err = fmt.Errorf("%s at offset %d: %w", d.files.path(id), offset, err)
	if errors.Is(err, extent.ErrCorrupt) || errors.Is(err, errHole) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, d.lack(known, err)
	} else if isFault(err) && d.failures.lasts(id, offset, time.Now()) {
		return nil, fmt.Errorf("%w: %w", extent.ErrUnreadable, err)
	}
	return nil, err
}

// ReadRaw returns bytes that its caller can check. It leaves any fault for Read to judge.
func (d *Disk) ReadRaw(id model.ExtentID, offset, length uint32) ([]byte, error) {
	file, err := d.files.open(id)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAt(file, offset, length, Cached)
}

// Distrust has a copy count as damaged from an offset on, until Mend has read or replaced the rest.
func (d *Disk) Distrust(id model.ExtentID, offset uint32) {
	if e, _ := d.find(id); e != nil {
		d.noteDamage(e, offset)
	}
}

// find returns a copy's entry, which may be nil, and a snapshot of it.
func (d *Disk) find(id model.ExtentID) (*entry, entry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.entries[id]; e != nil {
		return e, *e
	}
	return nil, entry{id: id}
}

// lack makes a cause an extent.ErrNoRecord, unless the file may have more than was counted, as when it is being put back.
func (d *Disk) lack(known entry, cause error) error {
	if !known.growing() {
		if size, err := d.files.size(known.id); err != nil {
			return err
		} else if size > known.Size {
			return fmt.Errorf("%s has grown, and is yet to be counted", d.files.path(known.id))
		}
	}
	return fmt.Errorf("%w: %w", extent.ErrNoRecord, cause)
}

// isFault tells a fault of the file from a shortage in the process, such as of descriptors.
func isFault(err error) bool {
	var passing interface{ Temporary() bool }
	return err != nil && (!errors.As(err, &passing) || !passing.Temporary())
}

// readFile returns the sound records among the available bytes, and what ended
// them if that was not the limit.
func (d *Disk) readFile(id model.ExtentID, offset, limit, available uint32, caching Caching) ([]byte, error) {
	file, err := d.files.open(id)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if caching == Once {
		readOnce(file)
	}
	data, readErr := readAt(file, offset, min(max(limit, extent.HeaderSize), available), caching)
	if isHole(data) {
		return nil, errHole
	}
	records, err := extent.SoundPrefix(id, offset, data)
	if err != nil || readErr != nil || len(records) > 0 {
		return records, cmp.Or(err, readErr)
	}
	if len(data) < extent.HeaderSize {
		return nil, io.ErrUnexpectedEOF
	}
	// The first record is longer than the limit.
	first, err := extent.ParseHeader(id, offset, [extent.HeaderSize]byte(data))
	if err != nil || first.Length > available {
		return nil, errors.Join(err, io.ErrUnexpectedEOF)
	}
	data, readErr = readAt(file, offset, first.Length, caching)
	records, err = extent.SoundPrefix(id, offset, data)
	return records, cmp.Or(err, readErr)
}

func readAt(file vfs.File, offset, length uint32, caching Caching) ([]byte, error) {
	if caching == Uncached {
		evict(file, offset, length)
		if data := readDirect(file, offset, length); data != nil {
			return data, nil
		}
		defer evict(file, offset, length)
	}
	data := make([]byte, length)
	n, err := file.ReadAt(data, int64(offset))
	return data[:n], err
}
