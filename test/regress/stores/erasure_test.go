//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnErasureMovesAnothersParkedCommitsOutOfItsWay(t *testing.T) {
	w := newWorld(t)
	nodes := []*harness.Node{w.add(), w.add(storeOnly), w.add(storeOnly)}
	send := func(frame func(seq int64) []byte) { w.host.Send(t, frame(w.host.Sent().Last().Seq+1), nil) }
	bystander := atptest.NewAccount("bystander")
	w.directory.Publish(bystander.DID, bystander.Document(w.host.URL))
	send(bystander.Post().Frame)
	send(func(seq int64) []byte { return bystander.AccountFrame(seq, false, "deactivated") })
	var secrets [][]byte
	for range 200 { // they fill several records
		send(bystander.Post().Frame)
		secrets = append(secrets, w.send(1, 100))
	}
	w.relayed()
	w.first.Do(t, "accounts", "redact", w.author.DID, "--yes")
	for _, n := range nodes {
		require.False(t, holds(n, secrets[0]) || holds(n, secrets[len(secrets)-1]))
	}
	require.Contains(t, w.first.Do(t, "explain", bystander.DID), "200")

	send(func(seq int64) []byte { return bystander.AccountFrame(seq, true, "") })
	history := harness.Subscribe(t, w.first.URL, 0).AwaitHead(t, bystander.DID, bystander.Head.Commit.String())
	require.Equal(t, w.host.Sent().Of(bystander.DID, harness.Commit).Contents(), history.Of(bystander.DID, harness.Commit, harness.Sync).Contents())
}

func TestAnErasureDoesNotWaitForParkedCommitsThatAreGone(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	w.send(1, 500)
	w.host.Send(t, w.author.AccountFrame(2, false, "deactivated"), nil)
	secret := w.send(1, 500)
	n.AwaitCursor(t, w.host.URL, 3)
	w.restart(n) // which seals the extent
	w.await(func(c wire.Cluster) bool { return c.Window.Rewritten >= 2 })
	for _, path := range files(n) {
		if data, _ := os.ReadFile(path); bytes.Contains(data, secret) {
			require.NoError(t, os.Remove(path))
		}
	}
	n.Do(t, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes")
}

func TestParkedCommitsThatAreReleasedOneByOneHoldUpNoErasure(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	send := func(frame func(seq int64) []byte) { w.host.Send(t, frame(w.host.Sent().Last().Seq+1), nil) }
	waiting := make([]*atptest.Account, 300)
	for i := range waiting {
		a := atptest.NewAccount(fmt.Sprint("bystander", i))
		w.directory.Publish(a.DID, a.Document(w.host.URL))
		send(a.Post().Frame)
		send(func(seq int64) []byte { return a.AccountFrame(seq, false, "deactivated") })
		send(a.Post().Frame)
		waiting[i] = a
	}
	secret := w.send(1, 500)
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	n.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait")
	for _, a := range waiting { // each release comes before the last is rewritten
		send(func(seq int64) []byte { return a.AccountFrame(seq, true, "") })
		if w.status().Window.Erased == 1 {
			require.False(t, holds(n, secret))
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatal("the erasure has outlasted every parked commit")
}
