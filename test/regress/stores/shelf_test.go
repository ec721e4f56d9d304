//go:build regress

package stores

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnErasureFindsFramesThatAreSetAsideAndSparesOthers(t *testing.T) {
	for _, wait := range []time.Duration{time.Minute, 15 * time.Minute} { // by then they have been moved
		t.Run(wait.String(), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t)
			nodes := []*harness.Node{w.add(), w.add(storeOnly), w.add(storeOnly)}
			held := func(secret []byte) bool {
				return slices.ContainsFunc(nodes, func(n *harness.Node) bool { return holds(n, secret) })
			}
			w.send(1, 100)
			w.relayed()
			w.author.RotateKey()
			secret := w.send(1, 500)
			bystander := atptest.NewAccount("unknown at first")
			for range 3 {
				w.host.Send(t, bystander.Post().Frame(w.host.Sent().Last().Seq+1), nil)
			}
			want := w.host.Sent().Of(bystander.DID).Contents()
			time.Sleep(wait)
			require.True(t, held(secret))
			w.first.Do(t, "accounts", "redact", w.author.DID, "--yes")
			require.False(t, held(secret))

			w.host.Send(t, w.author.IdentityFrame(w.host.Sent().Last().Seq+1, ""), nil)
			w.host.ForgetAllBut(1)
			w.directory.Publish(bystander.DID, bystander.Document(w.host.URL))
			time.Sleep(2 * time.Minute)
			history := harness.Subscribe(t, w.first.URL, 0).AwaitHead(t, bystander.DID, bystander.Head.Commit.String())
			require.Equal(t, want, history.Of(bystander.DID, harness.Commit, harness.Sync).Contents())
		})
	}
}
