package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

// Copies of a data folder need the same segments, and neither can tell which is the copy. So only a history that runs alone
// may delete. Each store reads the lease often, and writes it whenever it names another history than its own. It then comes
// to rest only if there is one. That needs no conditional write, which not all servers have, and no clock.
const (
	leaseName    = "driftwood.lease"
	lookInterval = 2 * time.Second
	// restLooks that find no change give every other history the time to answer.
	restLooks = 8
	// rivalChanges without a rest are more than the stores of one history make when they take the lease.
	rivalChanges = 6
	// RivalTime is how long after its last sign another history counts as running.
	RivalTime = time.Hour
)

// claim is what the lease says. The zero value stands for one that is missing or cannot be parsed.
type claim struct {
	History model.Seq `json:"history,string"`
	// Asker is a node that wants to know whether that history runs.
	Asker model.NodeID `json:"asker,string,omitempty"`
	// Member answers an asker that belongs to this history, which then need ask no more.
	Member model.NodeID `json:"member,string,omitempty"`
	// Retaken tells the writer's fellow stores of the claim that it replaced, which they may not have seen.
	Retaken bool   `json:"retaken,omitempty"`
	Draw    uint64 `json:"draw,string"`
}

func (a *Archive) readClaim(ctx context.Context) (c claim, err error) {
	text, err := a.Bucket.Get(ctx, leaseName, 0, maxMarker)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrShort) || err == nil && json.Unmarshal(text, &c) != nil {
		return claim{}, nil
	}
	return c, err
}

func (a *Archive) writeClaim(ctx context.Context, c claim) error {
	c.Draw = rand.Uint64()
	text, _ := json.Marshal(c) // it has no field that can fail
	return a.Bucket.Put(ctx, leaseName, text)
}

// tenure is what a store has seen of the lease.
type tenure struct {
	history         model.Seq
	last            claim // that could be parsed
	held            bool
	rest, changes   int
	looked, rivalAt time.Time
}

// see takes a look at the lease, and reports whether it must be written. A member's question is no sign of a rival.
func (t *tenure) see(c claim, byMember bool, history model.Seq, now time.Time) (write bool) {
	if history != t.history {
		*t = tenure{history: history, rivalAt: t.rivalAt}
	}
	held := c.History == history && c.Asker == 0
	changed := c != t.last && c.History != 0
	if changed && !byMember && (!held || c.Retaken) {
		if t.changes++; t.changes >= rivalChanges {
			t.rivalAt = now
		}
	}
	if t.rest++; changed || held != t.held {
		t.last, t.rest = cmp.Or(c, t.last), 0
	} else if t.rest >= restLooks {
		t.changes = 0
	}
	t.held, t.looked = held, now
	return !held
}

func (t *tenure) hasRival(now time.Time) bool { return now.Sub(t.rivalAt) < RivalTime }

func (t *tenure) alone(now time.Time) bool {
	fresh := now.Sub(t.looked) < lookInterval+watchTimeout
	return fresh && !t.hasRival(now) && t.held && t.rest >= restLooks
}

// Lease says whether a store may delete in the archive. It is safe for concurrent use.
type Lease struct {
	// History is the seq of the cluster's last jump, with which each copy begins. It is 0 without a leader.
	History func() model.Seq
	// Met is given each history that the lease names, or is about to.
	Met func(model.Seq)
	// Away reports whether a node is a member that is down, or has been removed. One that has missed a jump, and reaches only the bucket, asks too.
	Away func(model.NodeID) bool

	mu sync.Mutex
	tenure
	fault    error // why the last look failed
	failures int   // looks in a row
}

// ErrNoLease is a Fault that will not pass by itself.
var ErrNoLease = errors.New("nothing is deleted from the bucket until the stores can get and put their lease")

// Fault says why the lease cannot be read or written, if that keeps the store from deleting. The lease may be nil.
func (l *Lease) Fault() error {
	if l.allows() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failures >= restLooks || errors.Is(l.fault, bucket.ErrDenied) {
		return fmt.Errorf("%w: %w", ErrNoLease, l.fault)
	}
	return l.fault
}

// allows reports whether the store holds the lease. Silence proves nothing without it, since a rival may be just as unable to write.
// A node that keeps no lease looks for no rival.
func (l *Lease) allows() bool { return l == nil || l.is((*tenure).alone) }

// HasRival reports whether another history has lately been seen to run. The lease may be nil.
func (l *Lease) HasRival() bool { return l != nil && l.is((*tenure).hasRival) }

func (l *Lease) is(test func(*tenure, time.Time) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return test(&l.tenure, time.Now())
}

// KeepLease looks after the lease until ctx ends.
func (a *Archive) KeepLease(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		pause = retryInterval
		if history := a.Lease.History(); history != 0 && a.Access().ID != 0 {
			err := a.lookAtLease(ctx, history)
			a.Lease.mu.Lock()
			if a.Lease.fault, a.Lease.failures = err, a.Lease.failures+1; err == nil {
				a.Lease.failures = 0
			}
			a.Lease.mu.Unlock()
			pause = lookInterval
		}
	}
}

func (a *Archive) lookAtLease(ctx context.Context, history model.Seq) error {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	c, err := a.readClaim(ctx)
	if err != nil {
		return err // it counts for nothing
	}
	byMember := c.Asker != 0 && a.Lease.Away(c.Asker)
	a.Lease.mu.Lock()
	write := a.Lease.see(c, byMember, history, time.Now())
	a.Lease.mu.Unlock()
	a.Lease.Met(max(c.History, history)) // first, or a restart could take its own claim for a later one
	if !write {
		return nil
	}
	own := claim{History: history, Retaken: c.History != 0 && !byMember}
	if byMember {
		own.Member = c.Asker
	}
	if err = a.writeClaim(ctx, own); err == nil {
		return nil
	}
	if c.History != 0 {
		_ = a.Bucket.Delete(ctx, leaseName) // so the history that held it must write it again, or stop deleting too
	}
	return fmt.Errorf("%w; if the bucket is full, raise its quota or delete some expired segments", err)
}
