//go:build regress

package stores

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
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

func TestAStoreFreesItselfWithWhatIsLeftOfItsWorkspace(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=5m")
	w.withBucket()
	n := w.add()
	for range 50 { // in records of their own
		w.send(1, 60_000)
		n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	}
	saved, stored := w.relayed(), int64(0)
	for _, path := range files(n) {
		stored += size(path)
	}
	w.restart(n, fmt.Sprint("DRIFTWOOD_MAX_DISK=", stored+200_000))
	w.await(func(c wire.Cluster) bool { return c.Window.Events >= 50 && c.Window.Archived == c.Window.Segments })
	w.send(1, 500)
	w.relayed()
	harness.RequireReplay(t, saved, n)
}

func TestAStoreWhoseWholeWorkspaceIsTakenFreesItself(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=5m")
	w.withBucket()
	n := w.add()
	w.sendMegabyte()
	w.sendMegabyte()
	saved := w.relayed()
	w.restart(n, "DRIFTWOOD_MAX_DISK=1800000")
	w.await(archived)
	harness.AwaitHealth(t, n)
	harness.RequireReplay(t, saved, n)
}

func TestAnEdgeThatIsDownDoesNotKeepTheStoresFull(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	w.add("DRIFTWOOD_ROLES=edge").Kill()
	w.save(100, 60_000)
	w.withBucket()
	w.restart(n, w.env...)
	require.Zero(t, w.await(hasProblem("segments stay on the stores")).Window.Archived)
	w.restart(n, "DRIFTWOOD_MAX_DISK=8MB")
	w.await(func(c wire.Cluster) bool { return c.Window.Archived > 0 })
}

func TestParkedCommitsAreMovedOutOfExtentsWhoseRoomIsWanted(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_MAX_DISK=16MiB")
	w.withBucket()
	n := w.add()
	send := func(frame func(seq int64) []byte) { w.host.Send(t, frame(w.host.Sent().Last().Seq+1), nil) }
	bystander := atptest.NewAccount("bystander")
	w.directory.Publish(bystander.DID, bystander.Document(w.host.URL))
	send(bystander.Post().Frame)
	send(func(seq int64) []byte { return bystander.AccountFrame(seq, false, "deactivated") })
	for range 75 { // so that each extent has one
		send(bystander.Post().Frame)
		w.send(4, 60_000)
	}
	w.relayed()
	w.await(func(c wire.Cluster) bool { return archived(c) && c.Nodes[0].Stored < 6<<20 })
	require.Regexp(t, `\b75 `, n.Do(t, "explain", bystander.DID), "they are all still parked")
	send(func(seq int64) []byte { return bystander.AccountFrame(seq, true, "") })
	history := harness.Subscribe(t, n.URL, 0).AwaitHead(t, bystander.DID, bystander.Head.Commit.String())
	require.Equal(t, w.host.Sent().Of(bystander.DID, harness.Commit).Contents(), history.Of(bystander.DID, harness.Commit, harness.Sync).Contents())
}
