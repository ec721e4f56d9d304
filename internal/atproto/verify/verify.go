// Package verify makes every check of a #commit or #sync that needs no history.
//
// It does not know whether the key is the account's current one, whether the
// sender is its host, or whether the event follows the last one accepted.
// Records are hashed, never interpreted.
package verify

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"
	"unsafe"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/atproto/prefetch"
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
	// Whole makes it an error to leave out a record that only moves, as hosts may.
	Whole bool
	Head  Head
	Err   error

	workspace *workspace
	signed    Commit
}

// Events checks #commit and #sync events that event.Parse accepted, faster together
// than apart. It fills in the PrevData of a #commit that has a Since but lacks it.
// A signed #commit whose ops lack prev cannot show that they are all, so it becomes a #sync.
// After an error the event is unchanged but for FoldOps, and may be tried again.
func (v *Verifier) Events(jobs []Job, now time.Time) {
	v.openAll(jobs, now)
	// The signature comes first, so that only an account can make us walk its tree.
	v.checkSignatures(jobs)
	finishAll(jobs)
}

// openAll makes the checks that come before the signature.
func (v *Verifier) openAll(jobs []Job, now time.Time) {
	loads := make([]car.Load, len(jobs))
	for i := range jobs {
		job := &jobs[i]
		job.workspace, job.Head = workspaces.Get().(*workspace), Head{}
		prefetch.Text(job.Event.DID)
		prefetch.Value(unsafe.SliceData(job.Event.Ops))
		loads[i] = car.Load{Archive: &job.workspace.blocks, Data: job.Event.Blocks}
	}
	car.LoadAll(loads)
	for i := range jobs {
		job := &jobs[i]
		job.Err = loads[i].Err
		if job.Err == nil {
			job.Err = v.open(job, now)
		}
	}
}

func (v *Verifier) open(j *Job, now time.Time) (err error) {
	if j.signed, err = j.workspace.commit(j.Event); err != nil {
		return err
	}
	if j.signed.Head.Rev != j.Event.Rev {
		return fmt.Errorf("%w: rev %s, but %s was signed", ErrMismatch, j.Event.Rev, j.signed.Head.Rev)
	}
	return v.checkClaims(&j.signed, j.Event.DID, now)
}

func (v *Verifier) checkSignatures(jobs []Job) {
	checks := make([]sig.Check, 0, len(jobs))
	for job := range unrefused(jobs) {
		checks = append(checks, sig.Check{Key: job.Key, Digest: job.signed.digest, Signature: job.signed.signature})
	}
	v.signatures.VerifyAll(checks)
	for job := range unrefused(jobs) {
		if !checks[0].Valid {
			job.Err = errUnsigned
		}
		checks = checks[1:]
	}
}

// finishAll makes the checks that come after the signature.
func finishAll(jobs []Job) {
	for some := range slices.Chunk(jobs, treesTogether) {
		finishSome(some)
	}
}

func finishSome(jobs []Job) {
	trees := make([]*mst.Tree, 0, len(jobs))
	for job := range unrefused(jobs) {
		prefetch.Bytes(job.Event.Blocks) // the signatures' tables have pushed them out
		job.workspace.tree = treePool.Get().(*mst.Tree)
		if !job.Event.FoldOps() {
			job.Err = fmt.Errorf("%w: they create a record that exists, or change one that does not", ErrOps)
		} else if job.canUndo() {
			job.Err = job.workspace.undo(job.Event.Ops, job.signed.Head.Root)
		}
		if job.Err == nil {
			trees = append(trees, job.workspace.tree)
		}
	}
	mst.HashAll(trees)
	for i := range jobs {
		job, size := &jobs[i], len(jobs[i].Event.Blocks)
		if job.Err == nil {
			job.Err = job.finish()
		}
		job.workspace.release(size)
	}
}

func unrefused(jobs []Job) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for i := range jobs {
			if jobs[i].Err == nil && !yield(&jobs[i]) {
				return
			}
		}
	}
}

func (j *Job) canUndo() bool {
	return j.Event.Kind == event.Commit && !slices.ContainsFunc(j.Event.Ops, event.Op.LacksPrev)
}

func (j *Job) finish() error {
	switch ev := j.Event; {
	case j.canUndo():
		if err := j.workspace.checkOps(ev, j.Whole); err != nil {
			return err
		}
	case ev.Kind == event.Commit:
		if !j.workspace.leadTo(ev.Ops, j.signed.Head.Root) {
			ev.Ops = nil
		}
		ev.BecomeSync()
	}
	j.Head = j.signed.Head
	return nil
}

// workspace is the memory for checking one event.
type workspace struct {
	blocks car.Archive
	tree   *mst.Tree
}

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	treePool   = sync.Pool{New: func() any { return new(mst.Tree) }}
)

// treesTogether fill the lanes of hashes, and fit the processor's own cache.
const treesTogether = 64

// maxPooledBlocks keeps the memory of a rare large event out of the pool.
const maxPooledBlocks = 256 << 10

func (w *workspace) release(blockBytes int) {
	if blockBytes <= maxPooledBlocks {
		w.blocks.Reset()
		if w.tree != nil {
			w.tree.Reset()
			treePool.Put(w.tree)
			w.tree = nil
		}
		workspaces.Put(w)
	}
}

// commit reads the commit among the blocks.
func (w *workspace) commit(ev *event.Event) (Commit, error) {
	if ev.Kind == event.Commit && ev.Commit != w.blocks.Root {
		return Commit{}, fmt.Errorf("%w: commit %s, but the CAR's root is %s", ErrMismatch, ev.Commit, w.blocks.Root)
	}
	block, ok := w.blocks.Get(&w.blocks.Root)
	if !ok {
		return Commit{}, fmt.Errorf("%w: %s is not in the CAR", ErrCommit, w.blocks.Root)
	}
	return parseCommit(block, w.blocks.Root)
}
