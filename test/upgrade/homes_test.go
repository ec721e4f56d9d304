//go:build upgrade

package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnAccountThatTheFourthReleaseLeftInAStrangersRowGoesHome(t *testing.T) {
	t.Parallel()
	w, refuge, stranger := newWorld(t), harness.NewHost(t), harness.NewHost(t)
	old := harness.NewHost(t)
	a := w.newAuthor("mover", old, old.URL)
	w.post(a)
	old.Send(t, a.AccountFrame(2, false, "deleted"), nil)
	n := w.startOld(fourth, 1)[0]
	n.Do(t, "hosts", "add", old.Name)
	harness.Subscribe(t, n.URL, 0).AwaitStatus(t, a.DID, "deleted")

	refuge.Send(t, a.AccountFrame(1, true, ""), nil)
	refuge.Send(t, a.Post().Frame(2), a.Export(0))
	w.directory.Publish(a.DID, a.Document(refuge.URL))
	old.Send(t, a.IdentityFrame(3, "moved.test"), nil)
	n.AwaitCursor(t, old.URL, 3)
	resident := atptest.NewAccount("resident")
	w.directory.Publish(resident.DID, resident.Document(stranger.URL))
	stranger.Send(t, resident.Post().Frame(1), nil)
	n.Do(t, "hosts", "add", stranger.Name)
	n.AwaitCursor(t, stranger.URL, 1)
	harness.Await(t, func() error {
		if output, _ := n.Try(t, "explain", a.DID); !strings.Contains(output, refuge.Name+" is unknown") {
			return fmt.Errorf("the old program has not lost the refuge: %s", output)
		}
		return nil
	})

	restartAs(t, n, "")
	require.Contains(t, n.Do(t, "hosts", "takedown", stranger.Name, "--yes"), "and 1 of its accounts")
	require.NoError(t, harness.Subscribe(t, n.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String()).Check())
}
