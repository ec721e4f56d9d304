//go:build regress

package stores

import (
	"errors"
	"strings"
	"testing"

	"driftwood.example/driftwood/internal/sim/admin"
)

func TestAStoreThatIsFullWithNoEventsDoesNotAdviseWaiting(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_MAX_DISK=1MiB")
	n := w.add()
	writes := w.author.NewPosts(16)
	for i := range writes {
		writes[i].Record, _ = noise(60_000)
	}
	w.host.Send(t, w.author.Commit(writes...).Frame(1), nil)
	w.eventually("health to name the limit", func() bool {
		refusal, refused := errors.AsType[*admin.StatusError](n.Health(t.Context()))
		return refused && strings.Contains(refusal.Answer, "--max-disk is too low")
	})
}
