//go:build upgrade

package upgrade

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestASyncFromBeforeTheUpgradeEmptiesNoAccount(t *testing.T) {
	t.Parallel()
	w, host, a := newWorld(t), harness.NewHost(t), atptest.NewAccount("synced")
	w.directory.Publish(a.DID, a.Document(host.URL))
	sync := func(seq int64) {
		a.Post()
		host.Send(t, a.SyncFrame(seq), a.Export(0))
	}
	host.Send(t, a.Post().Frame(1), nil)
	sync(2)
	n := w.startOld(fifth, 1)[0]
	require.NoError(t, n.RequestCrawl(t.Context(), host.Name))
	harness.Subscribe(t, n.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())

	n.Stop(t)
	n.Program = ""
	n.Start(t)
	requireUpgraded(t, n)
	sync(3)
	harness.NewMirror(t, "", n).Await(t, func(messages harness.Messages) error {
		var story []string
		for _, m := range messages.Of(a.DID) {
			story = append(story, m.Kind+m.Name)
		}
		// A slow start adds a notice of its own.
		if story = slices.Compact(story); !slices.Equal(story, []string{"commit", "infoRecordsOwed", "sync", "commit"}) || len(messages.Of(a.DID, "commit")) != 1+3 {
			return fmt.Errorf("the account's story is %v", story)
		}
		return nil
	})
}
