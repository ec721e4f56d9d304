package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

// Copies of a data folder need the same segments, so only a history that is alone may delete. The lease names the newest.
// A store writes its own history over an earlier one, and marks a later one as contested. Both then record the
// contest in their states, where it stays until an operator ends it. That needs no conditional write and no clock.
const (
	leaseName    = "driftwood.lease"
	lookInterval = 2 * time.Second
	// restLooks that find the lease unmarked give an earlier history the time to mark it.
	restLooks = 8
)

// leaseFile has no ID before Version6.
type leaseFile struct {
	Seq       model.Seq `json:"history,string"`
	ID        uint64    `json:"id,string,omitempty"`
	Contested bool      `json:"contested,omitempty"`
}

// readLease gives the zero value for one that is missing or cannot be parsed.
func (a *Archive) readLease(ctx context.Context) (model.Lease, error) {
	var file leaseFile
	text, err := a.get(ctx, leaseName, maxMarker)
	if isAbsence(err) || err == nil && json.Unmarshal(text, &file) != nil {
		return model.Lease{}, nil
	}
	return model.Lease{History: model.History{Seq: file.Seq, ID: file.ID}, Contested: file.Contested}, err
}

func (a *Archive) writeLease(ctx context.Context, lease model.Lease) error {
	text, _ := json.Marshal(leaseFile{lease.History.Seq, lease.History.ID, lease.Contested}) // it has no field that can fail
	if err := a.Bucket.Put(ctx, leaseName, text); err != nil {
		return fmt.Errorf("%w; if the bucket is full, raise its quota or delete some expired segments", err)
	}
	return nil
}

// Lease says whether a store may delete in the archive. It is safe for concurrent use.
type Lease struct {
	// Own is the cluster's history, and whether its state records a contest. It is zero without a leader, and before Version6.
	Own func() model.Lease
	// Contests has the leader record a lease that contests its history, and reports whether this one does. Own may be out of date.
	Contests func(context.Context, model.Lease) (bool, error)
	Expiry   func() Expiry

	mu       sync.Mutex
	held     model.History // as the last look found it, unmarked
	rest     int           // looks in a row that have
	looked   time.Time
	fault    error // why the last look failed
	failures int   // looks in a row
}

// ErrNoLease is a Fault that will not pass by itself.
var ErrNoLease = errors.New("deletions in the bucket wait until the stores can get and put their lease")

// Fault says why the lease cannot be read or written, if that keeps the store from deleting. The lease may be nil.
func (l *Lease) Fault() error {
	if l.Allows() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failures >= restLooks || errors.Is(l.fault, bucket.ErrDenied) {
		return fmt.Errorf("%w: %w", ErrNoLease, l.fault)
	}
	return l.fault
}

// IsOutOfReach reports whether the lease has long been impossible to take, though nothing is known to contest it.
func (l *Lease) IsOutOfReach() bool {
	if l == nil {
		return false
	}
	own := l.Own()
	l.mu.Lock()
	defer l.mu.Unlock()
	return own.History.ID != 0 && !own.Contested && l.failures >= restLooks
}

// Allows reports whether the store may delete. A node that keeps no lease looks for no rival.
func (l *Lease) Allows() bool { return l.heldFor(restLooks) }

// IsHeld reports whether the lease names this history, and nothing is known to contest that.
func (l *Lease) IsHeld() bool { return l.heldFor(0) }

func (l *Lease) heldFor(looks int) bool {
	if l == nil {
		return true
	}
	own := l.Own()
	l.mu.Lock()
	defer l.mu.Unlock()
	return own == model.Lease{History: l.held} && l.held.ID != 0 && l.rest >= looks && time.Since(l.looked) < lookInterval+watchTimeout
}

// note takes a look's outcome. One that failed counts for nothing, so that an outage does not pass for a rival's silence.
func (l *Lease) note(held model.History, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fault, l.failures = err, l.failures+1
	if err != nil {
		return
	}
	l.failures, l.rest = 0, l.rest+1
	if held != l.held || held.ID == 0 {
		l.rest = 0
	}
	l.held, l.looked = held, time.Now()
}

func (l *Lease) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held, l.rest = model.History{}, 0
}

// KeepLease looks after the lease and the lifetime until ctx ends.
func (a *Archive) KeepLease(ctx context.Context) {
	var stated time.Duration
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		pause = retryInterval
		if own := a.Lease.Own().History; own.ID != 0 && a.Access().ID != 0 {
			a.Lease.note(a.lookAtLease(ctx, own))
			if lifetime := a.Lease.Expiry().Lifetime; lifetime != 0 && (lifetime != stated || !a.Lease.IsHeld()) { // a rival disturbs the lease first
				stated = a.stateLifetime(ctx, lifetime)
			}
			pause = lookInterval
		}
	}
}

// lookAtLease returns the own history if the lease names that and is not marked.
func (a *Archive) lookAtLease(ctx context.Context, own model.History) (held model.History, _ error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	found, err := a.readLease(ctx)
	if err != nil || found == (model.Lease{History: own}) {
		return own, err
	}
	a.Lease.release() // whatever fails from here on
	if !found.Contests(own) {
		if err = a.writeLease(ctx, model.Lease{History: own}); err != nil && found.History.Seq != 0 {
			_ = a.Bucket.Delete(ctx, leaseName) // so the history that held it must write it again, or stop deleting too
		}
		return held, err
	}
	contests, err := a.Lease.Contests(ctx, found)
	if err != nil || !contests || found.Contested {
		return held, err
	}
	return held, a.writeLease(ctx, model.Lease{History: found.History, Contested: true})
}
