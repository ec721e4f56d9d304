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

// WithoutSignatures does the rest of the work of Events, for benchmarks.
func (v *Verifier) WithoutSignatures(jobs []Job, now time.Time) {
	v.openAll(jobs, now)
	finishAll(jobs)
}
