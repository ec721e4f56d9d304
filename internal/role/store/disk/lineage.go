package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// An erasure replaces a segment, its base, by an heir that differs in a few pages. A store that has the base writes only those:
//
//	HEIR-BASE.pages  is the amendment. The heir is read through it, and the base stays as it is.
//	HEIR-FIRST.v1    is what the base's file becomes when it is deleted: it is renamed, and the pages are written over it.
//	                 Its records' headers stay those of the FIRST extent that had the file.
//
// A copy is its plain file if there is one, and otherwise its amendment, if any, over its inherited file or else its base.
// Each step is durable before the next, so a crash changes no copy's bytes. To all other code an heir is an ordinary copy.

const amendmentEnd, draftEnd = ".pages", ".unfinished"

var heirName = regexp.MustCompile(`^(\d{12,})-(\d+)(\.v1|\.pages)$`)

// lineage opens and removes the files of copies. It is safe for concurrent use.
type lineage struct {
	fs  vfs.FS
	dir string

	mu       sync.Mutex // never held during I/O
	heirs    map[model.ExtentID]*heir
	amenders map[model.ExtentID][]model.ExtentID // by base
	removing map[model.ExtentID]bool
}

// heir names files that may exist. Its lock is held while they are opened or changed, and before that of its base.
type heir struct {
	sync.Mutex
	id, base model.ExtentID   // guarded by lineage.mu, as is the next
	firsts   []model.ExtentID // several if an operator has put in another store's file
}

func newLineage(files vfs.FS, dir string) *lineage {
	return &lineage{fs: files, dir: dir, heirs: map[model.ExtentID]*heir{}, amenders: map[model.ExtentID][]model.ExtentID{}, removing: map[model.ExtentID]bool{}}
}

func (l *lineage) path(id model.ExtentID) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d.v%d", id, formatVersion))
}

func (l *lineage) inheritedPath(id, first model.ExtentID) string {
	if id == first {
		return l.path(id)
	}
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d-%d.v%d", id, first, formatVersion))
}

func (l *lineage) amendmentPath(id, base model.ExtentID) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d-%d%s", id, base, amendmentEnd))
}

// learn takes a name in the folder, and returns the copies that it shows to exist. A base does, with no size, until its last old page is gone.
func (l *lineage) learn(name string) []model.ExtentID {
	parts := heirName.FindStringSubmatch(name)
	if parts == nil {
		return nil
	}
	id, idErr := strconv.ParseUint(parts[1], 10, 64)
	older, olderErr := strconv.ParseUint(parts[2], 10, 64)
	if idErr != nil || olderErr != nil || older >= id {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.heir(model.ExtentID(id))
	if parts[3] == amendmentEnd {
		l.noteBase(h, model.ExtentID(older))
		return []model.ExtentID{h.id, h.base}
	} else if !slices.Contains(h.firsts, model.ExtentID(older)) {
		h.firsts = append(h.firsts, model.ExtentID(older))
	}
	return []model.ExtentID{h.id}
}

// heir needs l.mu, as does noteBase.
func (l *lineage) heir(id model.ExtentID) *heir {
	if l.heirs[id] == nil {
		l.heirs[id] = &heir{id: id}
	}
	return l.heirs[id]
}

func (l *lineage) noteBase(h *heir, base model.ExtentID) {
	if h.base = base; !slices.Contains(l.amenders[base], h.id) {
		l.amenders[base] = append(l.amenders[base], h.id)
	}
}

// forms returns where a copy may be: under the headers of each first extent, beginning with its own, or else in an amendment to a base.
func (l *lineage) forms(id model.ExtentID) (firsts []model.ExtentID, base model.ExtentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.heirs[id]; h != nil {
		return append([]model.ExtentID{id}, h.firsts...), h.base
	}
	return []model.ExtentID{id}, 0
}

func (l *lineage) lock(id model.ExtentID) (unlock func()) {
	l.mu.Lock()
	h := l.heirs[id]
	l.mu.Unlock()
	if h == nil {
		return func() {}
	}
	h.Lock()
	return h.Unlock
}

// openWhole fails with fs.ErrNotExist unless the copy has a file of its own.
func (l *lineage) openWhole(id model.ExtentID, writing bool) (file vfs.File, first model.ExtentID, err error) {
	firsts, _ := l.forms(id)
	for _, first = range firsts {
		if path := l.inheritedPath(id, first); !writing {
			file, err = l.fs.Open(path)
		} else if _, err = l.fs.Stat(path); err == nil {
			file, err = l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
		if err == nil {
			return resealed(file, first, id, writing), first, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return nil, 0, err
}

func (l *lineage) open(id model.ExtentID) (vfs.File, error) {
	defer l.lock(id)()
	return l.openLocked(id)
}

func (l *lineage) openLocked(id model.ExtentID) (vfs.File, error) {
	under, first, err := l.openWhole(id, false)
	_, base := l.forms(id)
	if base == 0 || first == id || unlessMissing(err) != nil {
		return under, err
	}
	if first == 0 {
		if under, err = l.open(base); err != nil {
			return nil, err
		}
		under = resealed(under, base, id, false)
	}
	changes, err := l.fs.Open(l.amendmentPath(id, base))
	if first != 0 && errors.Is(err, fs.ErrNotExist) {
		return under, nil
	} else if err != nil {
		return nil, errors.Join(err, under.Close())
	}
	a := &amended{File: changes, base: under}
	if err := a.readHead(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// size is 0 for a copy that is missing.
func (l *lineage) size(id model.ExtentID) (uint32, error) {
	info, err := l.fs.Stat(l.path(id))
	if errors.Is(err, fs.ErrNotExist) {
		var file vfs.File
		if file, err = l.open(id); err == nil {
			defer file.Close()
			if a, isAmended := file.(*amended); isAmended {
				return a.size, nil
			}
			info, err = file.Stat()
		}
	}
	if err != nil {
		return 0, unlessMissing(err)
	}
	return uint32(info.Size()), nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// openToWrite creates the file if need be.
func (l *lineage) openToWrite(id model.ExtentID) (vfs.File, error) {
	defer l.lock(id)()
	if firsts, base := l.forms(id); len(firsts) > 1 || base != 0 {
		if err := l.settle(id, false); err != nil {
			return nil, err
		} else if file, _, err := l.openWhole(id, true); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	return l.fs.OpenReadWrite(l.path(id), vfs.WriteCategoryUnspecified)
}

// amend makes a new copy durable, given its amendment.
func (l *lineage) amend(id, base model.ExtentID, amendment []byte) error {
	l.mu.Lock()
	h := l.heir(id)
	l.mu.Unlock()
	defer l.lock(id)()
	l.mu.Lock()
	l.noteBase(h, base)
	removing := l.removing[base]
	l.mu.Unlock()
	if size, err := l.size(base); removing || size == 0 {
		return errors.Join(errRemoved, err)
	}
	return l.publish(l.amendmentPath(id, base), func(file vfs.File) error {
		_, err := file.WriteAt(amendment, 0)
		return err
	})
}

// publish makes a file appear whole and durable, or not at all.
func (l *lineage) publish(path string, write func(vfs.File) error) error {
	file, err := l.fs.Create(path+draftEnd, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(write(file), file.Sync())
	evict(file, 0, 0)
	if err = errors.Join(err, file.Close()); err == nil {
		err = l.fs.Rename(path+draftEnd, path)
	}
	if err != nil {
		return errors.Join(err, l.fs.Remove(path+draftEnd))
	}
	return volume.SyncFolder(l.fs, l.dir)
}

// settle makes an heir do without its base. It takes the base's file if it may, and otherwise copies it. It needs the heir's lock.
func (l *lineage) settle(id model.ExtentID, mayTake bool) error {
	_, base := l.forms(id)
	if base == 0 {
		return nil
	}
	file, err := l.openLocked(id)
	if errors.Is(err, fs.ErrNotExist) { // with a part missing the copy is lost, and is fetched again
		return l.removeFiles(id)
	} else if err != nil {
		return err
	}
	defer file.Close()
	a, isAmended := file.(*amended)
	if !isAmended {
		return nil
	}
	own, _, err := l.openWhole(id, true)
	if errors.Is(err, fs.ErrNotExist) && mayTake {
		own, err = l.take(id, base)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = l.publish(l.path(id), a.writeAll)
	} else if err == nil {
		defer own.Close()
		if err = volume.SyncFolder(l.fs, l.dir); err == nil {
			err = errors.Join(a.write(a.pages, own), own.SyncData())
		}
	}
	if err != nil {
		return fmt.Errorf("completing the copy of extent %d from that of %d: %w", id, base, err)
	}
	return l.fs.Remove(l.amendmentPath(id, base))
}

// take renames a base's file, and opens it as the heir's. It fails with fs.ErrNotExist unless that file is all of the base.
func (l *lineage) take(id, base model.ExtentID) (vfs.File, error) {
	_, older := l.forms(base)
	if _, err := l.fs.Stat(l.amendmentPath(base, older)); !errors.Is(err, fs.ErrNotExist) { // the file may still have erased pages
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	file, first, err := l.openWhole(base, true)
	if err != nil {
		return nil, err
	}
	path := l.inheritedPath(id, first)
	l.learn(l.fs.PathBase(path))
	if err := l.fs.Rename(l.inheritedPath(base, first), path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return resealed(file, base, id, true), nil
}

// removeFiles needs the copy's lock. Without its amendment an inherited file would pass for sound, so that goes last.
func (l *lineage) removeFiles(id model.ExtentID) error {
	firsts, base := l.forms(id)
	for _, first := range firsts {
		if err := unlessMissing(volume.Remove(l.fs, l.inheritedPath(id, first))); err != nil {
			return err
		}
	}
	if base == 0 {
		return nil
	} else if _, err := l.fs.Stat(l.amendmentPath(id, base)); err != nil {
		return unlessMissing(err)
	} else if err := volume.SyncFolder(l.fs, l.dir); err != nil {
		return err
	}
	return l.fs.Remove(l.amendmentPath(id, base))
}

// remove leaves of a copy only the bytes that its heirs have too.
func (l *lineage) remove(id model.ExtentID) (err error) {
	l.mu.Lock()
	amenders := slices.Clone(l.amenders[id])
	l.removing[id] = true
	l.mu.Unlock()
	for i := 0; i < len(amenders) && err == nil; i++ {
		unlock := l.lock(amenders[i])
		err = l.settle(amenders[i], i == len(amenders)-1)
		unlock()
	}
	defer l.lock(id)()
	if err == nil && len(amenders) > 0 { // an earlier try may have left a copy's name unsynced
		err = volume.SyncFolder(l.fs, l.dir)
	}
	if err == nil {
		err = l.removeFiles(id)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.removing, id); err == nil {
		delete(l.heirs, id)
		delete(l.amenders, id)
	}
	return err
}
