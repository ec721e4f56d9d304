// Package disk keeps a store's copies of extents as files. Every call does its
// I/O before it returns, through a vfs.FS, and there are no goroutines or clocks,
// so a test can cut the power between any two steps.
//
// A file holds an extent's records and nothing else. Its name is the extent's id
// and the format's version.
package disk

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

const formatVersion = 1

var errRemoved = errors.New("the extent was deleted")

// Copy is what is known of an extent's file.
type Copy struct {
	Size uint32
	// Sound is how far the file is known to be synced and to pass its checksums.
	// It is 0 after a start.
	Sound uint32
	// Damaged is set when a read or write fails, until the copy is mended.
	Damaged bool
}

// entry's fields are guarded by Disk.mu.
type entry struct {
	Copy
	id model.ExtentID
	// poisoned is set by a failed write or sync, after which the page cache may
	// show bytes that the disk lacks and that no later sync would write.
	poisoned bool
	removed  bool
	writers  int // how many have the file open for writing
	appender *Appender
}

// growing reports that the file may be ahead of Size because of a write. A writer whose file was taken away keeps it open for long.
func (e *entry) growing() bool { return e.writers > 0 && !e.Damaged }

// Disk is a folder of copies. It is safe for concurrent use.
type Disk struct {
	// ReadBack is how a segment's file is checked once it is written. It is Read, unless it is set before the first write.
	ReadBack func(id model.ExtentID, offset, limit uint32, caching Caching) ([]byte, error)

	probing sync.Mutex
	mending chan struct{} // has a token for each of the MendWrites under way
	fs      vfs.FS
	dir     string
	files   *folder

	ballasting sync.Mutex // held while the ballast changes, or the disk is measured

	mu      sync.Mutex // never held during I/O, and taken after probing, ballasting and an Appender's locks
	entries map[model.ExtentID]*entry
	touched map[model.ExtentID]bool // begun or found damaged since Touched was last called
	space   space

	failures failures
}

// Open counts the copies in dir, which it creates if need be. They may take up
// maxBytes, or the whole disk but a reserve if that is 0.
func Open(files vfs.FS, dir string, maxBytes int64) (*Disk, error) {
	d := &Disk{
		mending: make(chan struct{}, MendWrites), fs: files, dir: dir,
		files:   &folder{fs: files, dir: dir, inherited: map[model.ExtentID][]model.ExtentID{}},
		entries: map[model.ExtentID]*entry{}, touched: map[model.ExtentID]bool{},
		space: space{limit: maxBytes, large: map[model.ExtentID]int64{}},
	}
	d.ReadBack = d.Read
	if err := files.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := volume.SyncFolder(files, files.PathDir(dir)); err != nil {
		return nil, err
	}
	if err := d.files.completeAmendments(); err != nil {
		return nil, err
	}
	ids, err := d.list()
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		e, _ := d.ensure(id)
		size, err := d.files.size(id)
		d.resize(e, size)
		e.Damaged = err != nil // one bad file must not keep the others from being served
	}
	d.findBallast()
	if err := d.Measure(); err != nil {
		return d, err
	}
	d.findLarge()
	return d, nil
}

// list names the copies in the folder. It gives them even with the error for a file of a newer format.
func (d *Disk) list() (ids []model.ExtentID, err error) {
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		stem, suffix, _ := strings.Cut(name, ".v")
		id, idErr := strconv.ParseUint(stem, 10, 64)
		version, versionErr := strconv.Atoi(suffix)
		switch path := d.fs.PathJoin(d.dir, name); {
		case idErr != nil || versionErr != nil:
			if heir := d.files.learnInherited(name); heir != 0 { // else it is such as lost+found
				ids = append(ids, heir)
			}
		case version > formatVersion:
			err = fmt.Errorf("%s has format %d, and this program reads only format %d: run a newer driftwood", path, version, formatVersion)
		case path == d.files.path(model.ExtentID(id)):
			ids = append(ids, model.ExtentID(id))
		}
	}
	return ids, err
}

// Copies returns the state of every copy.
func (d *Disk) Copies() map[model.ExtentID]Copy {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := make(map[model.ExtentID]Copy, len(d.entries))
	for id, e := range d.entries {
		copies[id] = e.Copy
	}
	return copies
}

// Touched returns the copies that were begun or found damaged since the last call.
func (d *Disk) Touched() []model.ExtentID {
	d.mu.Lock()
	defer d.mu.Unlock()
	ids := slices.Collect(maps.Keys(d.touched))
	d.touched = map[model.ExtentID]bool{}
	return ids
}

// CopiesOf is Copies for some extents.
func (d *Disk) CopiesOf(ids iter.Seq[model.ExtentID]) map[model.ExtentID]Copy {
	copies := map[model.ExtentID]Copy{}
	for id := range ids {
		if e, known := d.find(id); e != nil {
			copies[id] = known.Copy
		}
	}
	return copies
}

// Recount marks the copies whose files have vanished or shrunk, which a scrub can take days to reach,
// and takes up those that were put back. It returns those that another program has changed, and must not run beside Remove.
func (d *Disk) Recount() (changed []model.ExtentID) {
	copies := d.Copies()
	ids, _ := d.list() // the next call tries again
	for _, id := range ids {
		if _, known := copies[id]; !known {
			copies[id] = Copy{}
		}
	}
	for id, known := range copies {
		if size, err := d.files.size(id); err == nil && size != known.Size && d.noteSize(id, known.Size, size) {
			changed = append(changed, id)
		}
	}
	return changed
}

func (d *Disk) noteSize(id model.ExtentID, before, size uint32) (changed bool) {
	e, _ := d.ensure(id)
	d.mu.Lock()
	defer d.mu.Unlock()
	if shrunk := size < before; shrunk || !e.growing() && e.Size == before {
		d.resize(e, size)
		e.Damaged, e.Sound, changed = e.Damaged || shrunk, 0, true
	}
	return changed
}

// Remove deletes a copy. Whoever is still writing it gets an error.
func (d *Disk) Remove(id model.ExtentID) error {
	if _, known := d.find(id); known.appender != nil { // an idle writer would keep the bytes, and their room
		_ = known.appender.Close() // nothing in the file matters now
	}
	if err := d.files.remove(id); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.entries[id]; e != nil {
		d.resize(e, 0)
		e.removed = true
		delete(d.entries, id)
		delete(d.space.large, id)
	}
	return nil
}

// state returns a snapshot of an entry.
func (d *Disk) state(e *entry) entry {
	d.mu.Lock()
	defer d.mu.Unlock()
	return *e
}

// resize needs d.mu.
func (d *Disk) resize(e *entry, size uint32) {
	if !e.removed {
		d.space.add(int64(size) - int64(e.Size))
		e.Size = size
	}
}

// noteDamage records that the bytes at an offset are bad.
func (d *Disk) noteDamage(e *entry, offset uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e.Damaged, d.touched[e.id] = true, true
	if offset < e.Sound {
		e.Sound = 0 // the only offset that is surely the start of a record
	}
}
