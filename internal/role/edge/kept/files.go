// Package kept holds rendered blocks in files, within a budget of disk. Whatever it loses can be made again.
//
// The files have no names. So they go with the process, however it ends, and nothing in
// them can outlast a redaction that was made meanwhile, or reach a backup.
package kept

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/volume"
)

const (
	// spared is room that the files never count on. It is well above what a store and a sequencer keep in reserve.
	spared = 4 << 30
	// Of the other room that they have or could have, they take one part in so many.
	parts = 4
	// A file takes one part in fileParts of the budget, and is dropped whole.
	fileParts = 64
	// pageMemory is what it takes to find a page.
	pageMemory = 160
)

// Config says where the files are, and bounds them.
type Config struct {
	FS  vfs.FS
	Dir string
	// MaxBytes bounds the files, and MaxMemory their index.
	MaxBytes, MaxMemory int64
}

// Files may be read by many goroutines. Only one may call the methods that change it.
type Files struct {
	config Config
	budget int64
	files  []*file // oldest first
	buffer []byte

	mu      sync.RWMutex
	shelves map[render.Form]*block.Shelf[*Page]
}

type file struct {
	vfs.File
	form render.Form
	size int64
	last model.Seq
	// pages lists all that have not been wiped, also those that are no longer found.
	pages []*Page
	// The pages show so many redactions, and the first few of them are known to show more.
	shows      atomic.Uint64
	checkedFor uint64
	checked    int
}

// New returns files with no room, until Fit is called.
func New(config Config) *Files {
	return &Files{config: config, shelves: map[render.Form]*block.Shelf[*Page]{}}
}

// Find returns the page that continues from after, or nil.
func (f *Files) Find(form render.Form, after model.Seq) *Page {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.shelves[form].Find(after)
}

// Forget keeps a page from being found, and reports whether it could be. Any goroutine may call it.
func (f *Files) Forget(p *Page) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.shelves[p.file.form].Remove(p)
}

// Write keeps consecutive blocks of one selection, which show so many redactions. It returns the bytes written.
func (f *Files) Write(form render.Form, blocks []*block.Block, shows uint64) (int, error) {
	var p *Page
	p, f.buffer = encode(f.buffer[:0], blocks)
	if int64(p.size) > f.budget {
		return 0, nil
	}
	to, err := f.open(form, shows)
	if err != nil {
		return 0, err
	}
	p.file, p.offset = to, to.size
	to.pages, to.size, to.last = append(to.pages, p), to.size+int64(p.size), max(to.last, p.seqs.Last)
	if _, err = to.WriteAt(f.buffer, p.offset); err == nil {
		_, err = to.SyncTo(to.size) // left to the kernel, it would come in bursts that hold up a store's syncs
	}
	if err != nil {
		f.drop(to)
		return 0, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.shelves[form] == nil {
		f.shelves[form] = block.NewShelf[*Page]()
	}
	f.shelves[form].Put(p)
	return p.size, nil
}

// open returns a file of the form that has room.
func (f *Files) open(form render.Form, shows uint64) (*file, error) {
	for _, old := range slices.Backward(f.files) {
		if old.form == form && old.size < f.budget/fileParts {
			return old, nil
		}
	}
	name := f.config.FS.PathJoin(f.config.Dir, fmt.Sprintf("renderings-%x", rand.Uint64()))
	created, err := f.config.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := f.config.FS.Remove(name); err != nil {
		return nil, errors.Join(err, created.Close())
	}
	opened := &file{File: created, form: form}
	opened.shows.Store(shows)
	f.files = append(f.files, opened)
	return opened, nil
}

// Fit measures the disk, drops the files that have expired or have no room, and returns the size of
// the rest. The largest form gives way, so that whole frames do not push out hours of records.
func (f *Files) Fit(trimmed model.Seq) (size int64, err error) {
	usage, err := f.config.FS.GetDiskUsage(f.config.Dir) // one that cannot be measured has no room
	byForm, pages := map[render.Form]int64{}, 0
	count := func(file *file, sign int) {
		size, pages = size+int64(sign)*file.size, pages+sign*len(file.pages)
		byForm[file.form] += int64(sign) * file.size
	}
	for _, file := range f.files {
		count(file, 1)
	}
	f.budget = max(0, min(f.config.MaxBytes, (int64(usage.AvailBytes)+size-spared)/parts))
	for len(f.files) > 0 {
		next := slices.MinFunc(f.files, func(a, b *file) int { return int(a.last - b.last) })
		if next.last > trimmed {
			if size <= f.budget && int64(pages)*pageMemory <= f.config.MaxMemory {
				break
			}
			next = slices.MaxFunc(f.files, func(a, b *file) int { return int(byForm[a.form] - byForm[b.form]) })
		}
		count(next, -1)
		f.unlist(next)
		go func() { // it can have gigabytes
			volume.Shrink(next.File)
			_ = next.Close() // nothing in it is wanted
		}()
	}
	return size, err
}

func (f *Files) drop(gone *file) {
	f.unlist(gone)
	_ = gone.Close() // nothing in it is wanted
}

func (f *Files) unlist(gone *file) {
	f.files = slices.DeleteFunc(f.files, func(other *file) bool { return other == gone })
	f.mu.Lock()
	if shelf := f.shelves[gone.form]; shelf != nil {
		for _, p := range gone.pages {
			shelf.Remove(p)
		}
	}
	f.mu.Unlock()
}

// Close drops all files.
func (f *Files) Close() {
	for len(f.files) > 0 {
		f.drop(f.files[0])
	}
}
