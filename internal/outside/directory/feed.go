package directory

import (
	"context"
	"fmt"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// FromStart, as a cursor, means the directory's first operation.
const FromStart = "start"

// Change is an account's identity after an operation. It is zero for a tombstone.
type Change struct {
	DID      string
	Identity model.Identity
}

// Update is a run of changes, oldest first. It may be empty.
type Update struct {
	Changes []Change
	Cursor  string // resumes after these changes
}

// Feed is a running reader of the directory's changes. It is safe for concurrent use.
type Feed struct {
	wake    chan struct{}
	stopped <-chan struct{}

	mu sync.Mutex
	// Each Sync takes the next ticket. A round trip notes the last ticket issued
	// when it begins, and serves all up to that one when it ends.
	issued, served uint64
	progress       chan struct{} // closed when served rises
	problem        string
	heard          time.Time
}

// Follow reads changes after a cursor, until ctx ends. "" is Before(time.Now()).
// It calls emit serially and in order, and emit may block.
//
// If the cursor is another directory's, or the directory has lost its feed, the
// place is found again by time, and recent changes are repeated in their order.
func (c *Client) Follow(ctx context.Context, cursor string, emit func(Update)) *Feed {
	feed := &Feed{wake: make(chan struct{}, 1), stopped: ctx.Done(), progress: make(chan struct{}), problem: "connecting"}
	go newFollower(c, feed, cursor, emit).run(ctx)
	return feed
}

// Sync is the fence. It returns nil once a round trip to the feed that began
// after the call has ended, and every change before its end has been emitted.
// It fails only when ctx, or that of Follow, ends.
func (f *Feed) Sync(ctx context.Context) error {
	f.mu.Lock()
	f.issued++
	ticket, progress := f.issued, f.progress
	f.mu.Unlock()
	wait.Signal(f.wake)
	for done := false; !done; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.stopped:
			return fmt.Errorf("the directory is no longer followed: %w", context.Canceled)
		case <-progress:
		}
		f.mu.Lock()
		done, progress = f.served >= ticket, f.progress
		f.mu.Unlock()
	}
	return nil
}

// Problem says why the feed is not being followed right now, or is "".
func (f *Feed) Problem() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.problem
}

// Heard is when the directory last answered or sent anything.
func (f *Feed) Heard() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heard
}

func (f *Feed) hear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heard = time.Now()
}

func (f *Feed) setProblem(problem string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.problem = problem
}

// tickets returns the last ticket issued, and whether it is still to be served.
func (f *Feed) tickets() (last uint64, waiting bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.issued, f.issued > f.served
}

func (f *Feed) serve(ticket uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ticket > f.served {
		f.served = ticket
		close(f.progress)
		f.progress = make(chan struct{})
	}
}
