package store

import (
	"fmt"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

const (
	// The plan and the scrub go on without a read after readPatience. After hangTime upkeep does too, and the copy no longer counts as whole.
	readPatience, hangTime = 5 * time.Second, 30 * time.Second
	// mostHung bounds the threads that are left waiting.
	mostHung = 16
)

// hangs has the reads that were left behind, since none can be cancelled. It is safe for concurrent use.
type hangs struct {
	mu    sync.Mutex
	since map[model.ExtentID]time.Time
}

// unlessHung runs a read of a file, but fails if that or an earlier one does not end.
func unlessHung[T any](s *Store, id model.ExtentID, offset uint32, patience time.Duration, read func() (T, error)) (none T, _ error) {
	if !s.hangs.admits(id) {
		return none, errHung(id)
	}
	var result T
	var err error
	began, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		result, err = read()
	}()
	select {
	case <-done:
		return result, err
	case <-time.After(patience):
		s.hangs.leave(id, began, done, func() { s.disk.Distrust(id, offset) })
		return none, errHung(id)
	}
}

func (s *Store) readUnlessHung(id model.ExtentID, offset, limit uint32, caching disk.Caching) ([]byte, error) {
	return unlessHung(s, id, offset, readPatience, func() ([]byte, error) { return s.disk.Read(id, offset, limit, caching) })
}

// readBack cannot wait for ever, since the file cannot be removed meanwhile.
func (s *Store) readBack(id model.ExtentID, offset, limit uint32, caching disk.Caching) ([]byte, error) {
	return unlessHung(s, id, offset, hangTime, func() ([]byte, error) { return s.disk.Read(id, offset, limit, caching) })
}

func errHung(id model.ExtentID) error {
	return fmt.Errorf("a read of extents/%012d* hangs: repair the disk, or replace the node", id)
}

func (h *hangs) admits(id model.ExtentID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.since[id].IsZero() && len(h.since) < mostHung
}

func (h *hangs) has(id model.ExtentID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.since[id].IsZero()
}

// leave calls hung if the read lasts for hangTime.
func (h *hangs) leave(id model.ExtentID, began time.Time, done <-chan struct{}, hung func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.since == nil {
		h.since = map[model.ExtentID]time.Time{}
	}
	h.since[id] = began
	lasting := time.AfterFunc(hangTime-time.Since(began), hung)
	go func() {
		<-done
		lasting.Stop()
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.since, id)
	}()
}

func (h *hangs) health() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, since := range h.since {
		if time.Since(since) >= hangTime {
			return errHung(id)
		}
	}
	return nil
}
