package disk

import (
	"maps"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// unreadableTime is for how long reads must fail before that counts as lasting.
	unreadableTime = 30 * time.Second
	// failureMemory is longer than the pause between two tries.
	failureMemory = time.Minute
)

// failures follows the files that the disk fails to read. The zero value is ready, and it is safe for concurrent use.
type failures struct {
	mu    sync.Mutex
	files map[model.ExtentID]failure
}

type failure struct {
	offset      uint32 // of the first
	first, last time.Time
}

// lasts takes a read that has failed.
func (f *failures) lasts(id model.ExtentID, offset uint32, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil {
		f.files = map[model.ExtentID]failure{}
	}
	maps.DeleteFunc(f.files, func(_ model.ExtentID, old failure) bool { return now.Sub(old.last) > failureMemory })
	known, found := f.files[id]
	if !found {
		known = failure{offset: offset, first: now}
	}
	known.last = now
	f.files[id] = known
	return now.Sub(known.first) >= unreadableTime
}

// forget takes a read that has worked.
func (f *failures) forget(id model.ExtentID, offset uint32, length int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if known, found := f.files[id]; found && offset <= known.offset && known.offset < offset+uint32(length) {
		delete(f.files, id)
	}
}
