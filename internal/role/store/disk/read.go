package disk

import (
	"errors"
	"fmt"
	"io"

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

// Read returns whole, sound records from the one at offset on: at least one,
// and otherwise at most limit bytes. If it has none it returns extent.ErrNoRecord.
// Any damage that it meets shows in Copies.
func (d *Disk) Read(id model.ExtentID, offset, limit uint32, caching Caching) ([]byte, error) {
	d.mu.Lock()
	e := d.entries[id]
	d.mu.Unlock()
	var size uint32
	if e != nil {
		size = d.state(e).Size
	}
	if offset >= size {
		return nil, fmt.Errorf("%w: it has %d bytes of extent %d", extent.ErrNoRecord, size, id)
	}
	records, err := d.readFile(id, offset, min(limit, extent.ReadSize), size-offset, caching)
	if isDamage(err) {
		d.noteDamage(e, offset+uint32(len(records)))
		err = fmt.Errorf("%w: %w", extent.ErrNoRecord, err)
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%s at offset %d: %w", d.path(id), offset, err)
	}
	return records, nil
}

// isDamage tells a fault of the file from a shortage in the process, such as of descriptors.
func isDamage(err error) bool {
	var passing interface{ Temporary() bool }
	return err != nil && (!errors.As(err, &passing) || !passing.Temporary())
}

// readFile returns the sound records among the available bytes, and what ended
// them if that was not the limit.
func (d *Disk) readFile(id model.ExtentID, offset, limit, available uint32, caching Caching) ([]byte, error) {
	file, err := d.fs.Open(d.path(id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if caching == Once {
		readOnce(file)
	}
	data, readErr := readAt(file, offset, min(max(limit, extent.HeaderSize), available), caching)
	records, err := extent.SoundPrefix(id, offset, data)
	if err != nil || readErr != nil || len(records) > 0 {
		return records, errors.Join(err, readErr)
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
	return records, errors.Join(err, readErr)
}

func readAt(file vfs.File, offset, length uint32, caching Caching) ([]byte, error) {
	if caching == Uncached {
		evict(file, offset, length)
		defer evict(file, offset, length)
	}
	data := make([]byte, length)
	n, err := file.ReadAt(data, int64(offset))
	return data[:n], err
}
