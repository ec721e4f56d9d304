package rewrite

import (
	"os"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// trace is an empty file that is there while an upload may be on its way, so that the next process knows of it.
// It is only a hint: an upload goes on without it, since a full disk is freed that way.
type trace struct {
	path      string    // "" for none
	inherited time.Time // until when an earlier process's upload may arrive
}

func (t *trace) inherit(path string) {
	t.path = path
	if _, err := os.Stat(path); err == nil {
		t.inherited = time.Now().Add(bucket.LateTime)
	}
}

func (t *trace) leave() { _ = os.WriteFile(t.path, nil, 0o644) }

// settle is for between uploads. It reports whether one may still arrive, given whether one of this process may.
func (t *trace) settle(unanswered bool) bool {
	if unanswered || time.Now().Before(t.inherited) {
		return true
	}
	_ = os.Remove(t.path)
	return false
}
