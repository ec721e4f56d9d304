package verify

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
)

// Event is Events for one job.
func (v *Verifier) Event(ev *event.Event, key sig.Key, now time.Time) (Head, error) {
	jobs := []Job{{Event: ev, Key: key}}
	v.Events(jobs, now)
	return jobs[0].Head, jobs[0].Err
}

// WithoutSignature does the rest of the work of Verifier.Event, for benchmarks.
func WithoutSignature(ev *event.Event) error {
	w := workspaces.Get().(*workspace)
	defer w.release(len(ev.Blocks))
	commit, err := w.open(ev)
	if err != nil {
		return err
	}
	return w.checkOps(ev, commit.Head.Root)
}
