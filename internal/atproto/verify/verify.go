// Package verify makes every check of a #commit or #sync that needs no history.
//
// It does not know whether the key is the account's current one, whether the
// sender is its host, or whether the event follows the last one accepted.
// Records are hashed, never interpreted.
package verify

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/atproto/sig"
)

const (
	// MaxRevAhead is how far a rev may be ahead of the clock.
	MaxRevAhead = 5 * time.Minute
	// MaxRecordSize bounds a record in a #commit, in bytes.
	MaxRecordSize = 1_000_000
)

// Verifier checks events. It is safe for concurrent use, and one should be
// shared, since it caches keys.
type Verifier struct {
	signatures *sig.Verifier
	started    time.Time
}

// New returns a Verifier.
func New() *Verifier { return &Verifier{signatures: sig.NewVerifier(), started: time.Now()} }

// isFuture goes by the monotonic clock as well, so that setting the wall clock back refuses no commit.
func (v *Verifier) isFuture(rev, now time.Time) bool {
	steady := v.started.Add(now.Sub(v.started))
	return rev.Sub(now) > MaxRevAhead && rev.Sub(steady) > MaxRevAhead
}

// Job is an event with its key, and then the head that it proves or why it is refused.
type Job struct {
	Event *event.Event
	Key   sig.Key
	Head  Head
	Err   error

	workspace *workspace
	signed    Head
}

// Events checks #commit and #sync events that event.Parse accepted, faster together
// than apart. It fills in the PrevData of a #commit that has a Since but lacks it.
// A signed #commit whose ops lack prev proves its head and no more, so it becomes a #sync.
// After an error the event is unchanged, and may be tried again.
func (v *Verifier) Events(jobs []Job, now time.Time) {
	checks := make([]sig.Check, 0, len(jobs))
	for i := range jobs {
		job := &jobs[i]
		job.workspace, job.Head = workspaces.Get().(*workspace), Head{}
		var commit Commit
		if commit, job.Err = v.open(job, now); job.Err == nil {
			job.signed, checks = commit.Head, append(checks, sig.Check{Key: job.Key, Digest: commit.digest, Signature: commit.signature})
		}
	}
	// The signature comes first, so that only an account can make us walk its tree.
	v.signatures.VerifyAll(checks)
	for i := range jobs {
		job, size := &jobs[i], len(jobs[i].Event.Blocks)
		if job.Err == nil {
			job.Err, checks = job.finish(checks[0].Valid), checks[1:]
		}
		job.workspace.release(size)
	}
}

// open makes the checks that come before the signature.
func (v *Verifier) open(j *Job, now time.Time) (Commit, error) {
	commit, err := j.workspace.open(j.Event)
	if err != nil {
		return Commit{}, err
	}
	if commit.Head.Rev != j.Event.Rev {
		return Commit{}, fmt.Errorf("%w: rev %s, but %s was signed", ErrMismatch, j.Event.Rev, commit.Head.Rev)
	}
	return commit, v.checkClaims(&commit, j.Event.DID, now)
}

// finish makes the checks that come after it.
func (j *Job) finish(signed bool) error {
	if !signed {
		return errUnsigned
	}
	switch ev := j.Event; {
	case ev.Kind != event.Commit:
	case slices.ContainsFunc(ev.Ops, event.Op.LacksPrev):
		block, _ := j.workspace.blocks.Get(&ev.Commit)
		sync := event.NewSync(ev.DID, ev.Rev, block)
		ev.Kind, ev.Blocks, ev.Ops, ev.Since, ev.PrevData = sync.Kind, sync.Blocks, nil, 0, cid.CID{}
	default:
		if err := j.workspace.checkOps(j.Event, j.signed.Root); err != nil {
			return err
		}
	}
	j.Head = j.signed
	return nil
}

// workspace is the memory for checking one event.
type workspace struct {
	blocks car.Archive
	tree   mst.Tree
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// maxPooledBlocks keeps the memory of a rare large event out of the pool.
const maxPooledBlocks = 256 << 10

func (w *workspace) release(blockBytes int) {
	if blockBytes <= maxPooledBlocks {
		w.blocks.Reset()
		w.tree.Reset()
		workspaces.Put(w)
	}
}

// open hashes the event's blocks and reads its commit.
func (w *workspace) open(ev *event.Event) (Commit, error) {
	if err := w.blocks.Load(ev.Blocks); err != nil {
		return Commit{}, err
	}
	if ev.Kind == event.Commit && ev.Commit != w.blocks.Root {
		return Commit{}, fmt.Errorf("%w: commit %s, but the CAR's root is %s", ErrMismatch, ev.Commit, w.blocks.Root)
	}
	block, ok := w.blocks.Get(&w.blocks.Root)
	if !ok {
		return Commit{}, fmt.Errorf("%w: %s is not in the CAR", ErrCommit, w.blocks.Root)
	}
	return ParseCommit(block)
}
