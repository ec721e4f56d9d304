package disk

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

// cachedTail is how much of a growing copy stays in the page cache, for the live
// feed. The rest would push out the sequencer's state, and is seldom read.
const cachedTail = 4 << 20

const mostQueued = 16 << 20

// ErrUnwritable is any failure of a write but for want of room.
var ErrUnwritable = errors.New("the file cannot be written")

var errPoisoned = errors.New("an earlier write or sync failed")

// output is a copy's file, open for writing.
type output struct {
	disk  *Disk
	entry *entry
	file  vfs.File
	named bool // its directory entry is synced
}

func (d *Disk) openOutput(e *entry) (*output, error) {
	o := &output{disk: d, entry: e}
	d.addWriters(e, 1)
	var err error
	o.file, err = d.files.openToWrite(e.id)
	if err != nil {
		d.addWriters(e, -1)
		return nil, o.poison(err)
	}
	if d.state(e).removed { // it was just made anew, and nothing would count it
		return nil, errors.Join(errRemoved, o.close(), d.Remove(e.id))
	}
	return o, nil
}

func (o *output) close() error {
	o.disk.addWriters(o.entry, -1)
	return o.file.Close()
}

func (d *Disk) addWriters(e *entry, n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e.writers += n
}

// write puts parts one after another at an offset. Readers see them only once all are there.
func (o *output) write(offset uint32, parts ...[]byte) error {
	done, err := writeTogether(o.file, parts, offset)
	for _, part := range parts {
		written := min(done, len(part))
		done -= written
		if written < len(part) && err == nil {
			_, err = o.file.WriteAt(part[written:], int64(offset)+int64(written))
		}
		offset += uint32(len(part))
	}
	if err != nil {
		return o.poison(err)
	}
	o.disk.mu.Lock()
	defer o.disk.mu.Unlock()
	o.disk.resize(o.entry, max(o.entry.Size, offset))
	return nil
}

// sync makes the file durable, and extends the sound part to end if it reached start.
func (o *output) sync(start, end uint32) error {
	if err := o.file.SyncData(); err != nil {
		return o.poison(err)
	}
	if !o.named {
		if err := volume.SyncFolder(o.disk.fs, o.disk.dir); err != nil {
			return o.poison(err)
		}
		o.named = true
	}
	o.disk.mu.Lock()
	defer o.disk.mu.Unlock()
	if o.entry.removed {
		return errRemoved
	}
	if o.entry.Sound >= start {
		o.entry.Sound = max(o.entry.Sound, end)
	}
	return nil
}

func (o *output) poison(err error) error {
	if o.file != nil {
		evict(o.file, 0, 0) // so that even after a restart, reads show what the disk has
	}
	o.disk.mu.Lock()
	defer o.disk.mu.Unlock()
	o.entry.poisoned, o.entry.Damaged, o.entry.Sound = true, true, 0
	o.disk.touched[o.entry.id] = true
	if volume.IsFull(err) {
		o.disk.space.Full, o.disk.space.denied = true, true
		err = errors.Join(extent.ErrFull, err)
	} else {
		err = fmt.Errorf("%w: %w", ErrUnwritable, err)
	}
	return fmt.Errorf("writing %s: %w", o.disk.files.path(o.entry.id), err)
}

// Appender writes a new copy from its first record on. One goroutine may append
// while another syncs. After a failed write or sync, every call fails.
type Appender struct {
	out     *output
	written atomic.Uint32
	synced  uint32
	evicted uint32
	failed  atomic.Bool
	// taken is where the records end that are written or queued.
	taken   uint32
	queued  *wait.Queue[[2][]byte]
	writing sync.Mutex
	// open is held shared while the file is in use, since Remove closes it. It is taken after writing.
	open   sync.RWMutex
	closed bool
}

// Create begins a copy. It fails if there is one already.
func (d *Disk) Create(id model.ExtentID) (*Appender, error) {
	e, isNew := d.ensure(id)
	if !isNew {
		return nil, fmt.Errorf("extent %d was begun already", id)
	}
	out, err := d.openOutput(e)
	if err != nil {
		return nil, err
	}
	a := &Appender{out: out, queued: wait.NewQueue[[2][]byte]()}
	d.mu.Lock()
	defer d.mu.Unlock()
	e.appender = a
	return a, nil
}

func (d *Disk) ensure(id model.ExtentID) (e *entry, isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e = d.entries[id]
	if e != nil {
		return e, false
	}
	d.entries[id], d.touched[id] = &entry{id: id}, true
	return d.entries[id], true
}

// Extent is the extent that a writes.
func (a *Appender) Extent() model.ExtentID { return a.out.entry.id }

// Append writes the next record. It returns extent.ErrFull if there is no room.
func (a *Appender) Append(at model.Location, payload []byte) error {
	if err := a.out.disk.admit(a.out.entry, at.Length); err != nil {
		return err
	}
	return a.append(at, payload)
}

// AppendBySync is Append, but may leave a large record to be written by the next Sync. Each direct write waits
// for the disk and then for a core, so those that come during one sync are written together.
func (a *Appender) AppendBySync(at model.Location, payload []byte) error {
	err := a.out.disk.admit(a.out.entry, at.Length)
	if err == nil {
		err = a.queue(at, payload)
	}
	if unwritten := a.taken - a.written.Load(); err == nil && (unwritten < leastDirect || unwritten >= mostQueued || !a.out.disk.isRoomy()) {
		return a.flush()
	}
	return err
}

func (a *Appender) append(at model.Location, payload []byte) error {
	if err := a.queue(at, payload); err != nil {
		return err
	}
	return a.flush()
}

func (a *Appender) queue(at model.Location, payload []byte) error {
	switch {
	case a.failed.Load():
		return errPoisoned
	case at.Extent != a.Extent() || at.Offset != a.taken || at.End() < at.Offset:
		return fmt.Errorf("record %+v does not follow offset %d of extent %d", at, a.taken, a.Extent())
	case len(payload) == 0 || len(payload) > extent.MaxPayload || int(at.Length) != extent.HeaderSize+len(payload):
		return fmt.Errorf("record %+v cannot have a payload of %d bytes", at, len(payload))
	case extent.Checksum(payload) != at.Checksum:
		return fmt.Errorf("record %+v: %w", at, extent.ErrCorrupt)
	}
	header := extent.Header(at)
	a.queued.Put([2][]byte{header[:], payload})
	a.taken = at.End()
	return nil
}

func (a *Appender) flush() error {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.open.RLock()
	defer a.open.RUnlock()
	if a.closed {
		return errRemoved
	} else if a.failed.Load() {
		return errPoisoned
	}
	var parts [][]byte
	for _, record := range a.queued.Take() {
		parts = append(parts, record[:]...)
	}
	if parts == nil {
		return nil
	}
	if err := a.out.write(a.written.Load(), parts...); err != nil {
		a.failed.Store(true)
		return err
	}
	a.written.Add(uint32(length(parts)))
	return nil
}

// isRoomy reports room for what many streams may have queued, which counts as used only once it is written.
func (d *Disk) isRoomy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.space.room() >= 64*mostQueued
}

func (d *Disk) admit(e *entry, n uint32) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.removed { // nothing would give its excess back
		return errRemoved
	}
	return d.space.admit(e.id, int64(n))
}

// Sync makes all the records so far durable, and returns where they end.
func (a *Appender) Sync() (uint32, error) {
	if err := a.flush(); err != nil {
		return 0, err
	}
	a.open.RLock()
	defer a.open.RUnlock()
	if a.closed {
		return 0, errRemoved
	}
	end := a.written.Load()
	if err := a.out.sync(a.synced, end); err != nil {
		a.failed.Store(true)
		return 0, err
	}
	a.synced = end
	if end-a.evicted >= 2*cachedTail {
		// From the start, since a large page that straddled the last range was kept.
		a.evicted = end - cachedTail
		evict(a.out.file, 0, a.evicted)
	}
	return end, nil
}

// Close releases the file, without syncing it. It may be called again.
func (a *Appender) Close() error {
	a.open.Lock()
	defer a.open.Unlock()
	if a.closed {
		return nil
	}
	a.closed = true
	return a.out.close()
}
