//go:build regress

package stores

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/sim/admin"
)

// sendMegabyte makes a commit that the smallest store has no room for.
func (w *world) sendMegabyte() (secret []byte) {
	writes := w.author.NewPosts(16)
	for i := range writes {
		writes[i].Record, secret = noise(60_000)
	}
	w.host.Send(w.T, w.author.Commit(writes...).Frame(w.host.Sent().Last().Seq+1), nil)
	return secret
}

func TestAStoreThatIsFullWithNoEventsDoesNotAdviseWaiting(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_MAX_DISK=1MiB")
	n := w.add()
	w.sendMegabyte()
	w.eventually("health to name the limit", func() bool {
		refusal, refused := errors.AsType[*admin.StatusError](n.Health(t.Context()))
		return refused && strings.Contains(refusal.Answer, "--max-disk is too low")
	})
}

func TestAnErasureWaitsForABatchThatNoStoreHasTakenYet(t *testing.T) {
	w := newWorld(t)
	head, store := w.add(noStore), w.add(storeOnly, "DRIFTWOOD_MAX_DISK=1MiB")
	secret := w.sendMegabyte()
	w.eventually("the store to refuse it", func() bool { return store.Health(t.Context()) != nil })
	head.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait")
	w.await(func(c wire.Cluster) bool {
		return c.Window.Erased == 1 || strings.Contains(c.Window.Erasing, "ingest node")
	})
	w.restart(store, "DRIFTWOOD_MAX_DISK=1GiB")
	head.AwaitCursor(t, w.host.URL, 1)
	w.await(func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.False(t, holds(store, secret))
}
