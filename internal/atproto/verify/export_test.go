package verify

import "driftwood.example/driftwood/internal/atproto/event"

// WithoutSignature does the rest of the work of Verifier.Event, for benchmarks.
func WithoutSignature(ev *event.Event) error {
	w := workspaces.Get().(*workspace)
	defer w.release(ev)
	commit, err := w.open(ev)
	if err != nil {
		return err
	}
	return w.checkOps(ev, commit.Head.Root)
}
