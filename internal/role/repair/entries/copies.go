package entries

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
)

// ownBytes is what a copy may always hold, however much the others do.
const ownBytes = 256 << 10

var errOutgrown = errors.New("the account writes more during the entry than there is memory for")

// copies are those that the node's commits amend.
type copies struct {
	limit       int64
	count, used atomic.Int64

	mu    sync.RWMutex
	byDID map[string][]*watched // a list is replaced, never edited
}

// watched is a copy that is safe for concurrent use.
type watched struct {
	hosted
	all   *copies
	began time.Time
	// life ends when the copy is dropped.
	life context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	copy    *entry.Copy // nil once it has been dropped
	size    int64
	outgrew time.Duration // how long that took, if it has outgrown the memory
}

// watch must come before the download begins.
func (c *copies) watch(account hosted) *watched {
	w := &watched{hosted: account, all: c, copy: entry.NewCopy(account.did, rand.Uint64()|1), began: time.Now()}
	w.life, w.end = context.WithCancel(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byDID[w.did] = append([]*watched{w}, c.byDID[w.did]...)
	c.count.Add(1)
	return w
}

func (c *copies) of(did string) []*watched {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.byDID[did]
}

func (c *copies) has(did string) bool { return len(c.of(did)) > 0 }

func (w *watched) close() {
	w.mu.Lock()
	w.drop()
	w.mu.Unlock()
	c := w.all
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byDID[w.did] = model.Without(c.byDID[w.did], w); len(c.byDID[w.did]) == 0 {
		delete(c.byDID, w.did)
	}
	c.count.Add(-1)
}

func (w *watched) drop() {
	w.all.used.Add(-w.size)
	w.copy, w.size = nil, 0
	w.end()
}

// while runs work that is of no use without the copy, and ends it if that outgrows the memory.
func (w *watched) while(ctx context.Context, work func(context.Context) error) (outgrew time.Duration, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.life, cancel)()
	err = work(ctx)
	w.close()
	if err != nil && w.outgrew > 0 {
		return w.outgrew, errOutgrown
	}
	return 0, err
}

// use drops a copy that grows while memory is short.
func (w *watched) use(step func(*entry.Copy)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.copy == nil {
		return errOutgrown
	}
	step(w.copy)
	growth := int64(w.copy.Size()) - w.size
	if w.size += growth; w.all.used.Add(growth) > w.all.limit && growth > 0 && w.size > ownBytes {
		w.outgrew = max(time.Since(w.began), 1)
		w.drop()
	}
	return nil
}

// mayCut lets pieces follow others only while the copies have half their memory free.
func (w *watched) mayCut() (may bool) {
	_ = w.use(func(c *entry.Copy) { may = c.MayCut() }) // the next use finds out
	return may && w.all.used.Load() < w.all.limit/2
}

// Passing takes each verified event that the node submits, in order.
func (s *Sender) Passing(claim *model.Claim, ev *event.Event) {
	if s.copies.count.Load() == 0 || claim.Head.Rev == 0 {
		return
	}
	for _, w := range s.copies.of(claim.DID) {
		if w.host != claim.Host {
			continue
		}
		commit := entry.Commit{Head: claim.Head, PrevData: claim.PrevData}
		if claim.Kind == model.ClaimSync {
			commit.PrevData = claim.Head.Root
		}
		commit.Changes, commit.Signed = ev.Changes(claim.Head.Commit)
		_ = w.use(func(c *entry.Copy) { c.Pass(commit) }) // its job finds out
	}
}
