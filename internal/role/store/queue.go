package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/system/backoff"
)

// workQueue hands the newest findings to the menders and the scrubber. It is safe
// for concurrent use.
type workQueue struct {
	mu       sync.Mutex
	findings Findings
	next     int // in findings.Mend
	busy     map[model.ExtentID]bool
	setbacks map[model.ExtentID]setback
	changed  chan struct{}
}

// setback delays another try at a copy that could not be mended.
type setback struct {
	pause time.Duration
	until time.Time
	cause error
}

var mendPauses = backoff.Doubling{First: 250 * time.Millisecond, Most: 15 * time.Second}

func newWorkQueue() *workQueue {
	return &workQueue{busy: map[model.ExtentID]bool{}, setbacks: map[model.ExtentID]setback{}, changed: make(chan struct{})}
}

func (c *workQueue) set(findings Findings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.findings, c.next = findings, 0
	waits := make(map[model.ExtentID]bool, len(findings.Mend))
	for _, e := range findings.Mend {
		waits[e.ID] = !slices.Contains(findings.Urgent, e.ID)
	}
	maps.DeleteFunc(c.setbacks, func(id model.ExtentID, _ setback) bool { return !waits[id] })
	close(c.changed)
	c.changed = make(chan struct{})
}

// take returns a copy to mend, which the caller must finish, or else a channel
// that is closed when there may be one.
func (c *workQueue) take(now time.Time) (_ model.Extent, urgent bool, idle <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.next < len(c.findings.Mend) {
		e := c.findings.Mend[c.next]
		c.next++
		if c.isDue(e.ID, now) {
			c.busy[e.ID] = true
			return e, slices.Contains(c.findings.Urgent, e.ID), nil
		}
	}
	return model.Extent{}, false, c.changed
}

func (c *workQueue) isDue(id model.ExtentID, now time.Time) bool {
	return !c.busy[id] && !now.Before(c.setbacks[id].until)
}

func (c *workQueue) isLast(id model.ExtentID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findings.isLast(id)
}

// outranked reports whether a file with one copy left waits for the mender of one that has more.
func (c *workQueue) outranked(id model.ExtentID, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := c.findings.Mend[min(c.next, len(c.findings.Last)):len(c.findings.Last)]
	return !c.findings.isLast(id) && slices.ContainsFunc(waiting, func(e model.Extent) bool { return c.isDue(e.ID, now) })
}

// finish returns how long the copy is now left alone: 0 after a success.
func (c *workQueue) finish(id model.ExtentID, err error, now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.busy, id)
	if err == nil {
		delete(c.setbacks, id)
		return 0
	}
	pause := mendPauses.Next(c.setbacks[id].pause)
	c.setbacks[id] = setback{pause, now.Add(pause), err}
	return pause
}

// unwritable returns the copies whose own files have failed for as long as the pause takes to reach its longest.
func (c *workQueue) unwritable() (ids []model.ExtentID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, s := range c.setbacks {
		if s.pause == mendPauses.Most && errors.Is(s.cause, disk.ErrUnwritable) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (c *workQueue) mending(id model.ExtentID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy[id]
}

// newest returns findings that the caller must not modify.
func (c *workQueue) newest() Findings {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findings
}
