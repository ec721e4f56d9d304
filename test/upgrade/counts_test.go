//go:build upgrade

package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAccountsDeletedBeforeTheUpgradeLeaveTheirHostsCount(t *testing.T) {
	t.Parallel()
	w, host := newWorld(t), harness.NewLister(t)
	kept, deleted := atptest.NewAccount("kept"), atptest.NewAccount("deleted")
	for i, a := range []*atptest.Account{kept, deleted} {
		w.directory.Publish(a.DID, a.Document(host.URL))
		host.Send(t, a.Post().Frame(int64(i+1)), a.Export(0))
	}
	host.Send(t, deleted.AccountFrame(3, false, "deleted"), nil)
	n := w.startOld(first, 1)[0]
	require.NoError(t, n.RequestCrawl(t.Context(), host.Name))
	harness.Subscribe(t, n.URL, 0).AwaitStatus(t, deleted.DID, "deleted")
	awaitCount := func(want int) {
		harness.Await(t, func() error {
			var status struct{ AccountCount int }
			err := harness.Call(t, n.URL, "", "com.atproto.sync.getHostStatus?hostname="+host.Name, nil, &status)
			if err != nil || status.AccountCount == want {
				return err
			}
			return fmt.Errorf("the host has %d accounts, not %d", status.AccountCount, want)
		})
	}
	awaitCount(2)

	n.Stop(t)
	n.Program = ""
	n.Start(t, "--sweep-interval=1s")
	awaitCount(1)
}
