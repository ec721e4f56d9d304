//go:build regress

package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The change feed has lately named each account, and is polled within the public directory's limit.
func TestManyNewAccountsOfOneHostWaitForOnePoll(t *testing.T) {
	harness.NeedsSimulation(t)
	const accounts, gap = 2000, 2 * time.Millisecond
	d, host := newDirectory(t), harness.NewHost(t)
	d.publish(atptest.NewAccount("first"), host)
	relay := harness.StartRelay(t, d.url, 1, "--plc-unlimited=false")[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	feed := harness.Follow(t, relay.URL, 0)
	time.Sleep(10 * time.Second)
	all := make([]*atptest.Account, accounts)
	for i := range all {
		all[i] = atptest.NewAccount(fmt.Sprint("new", i))
		d.publish(all[i], host)
	}
	time.Sleep(time.Minute)
	for i, a := range all {
		host.Send(t, a.Post().Frame(int64(i+1)), nil)
		time.Sleep(gap)
	}
	time.Sleep(2 * time.Second)
	delivered := model.Count(feed.History(), func(e harness.Event) bool { return e.Type == harness.Commit })
	require.Equal(t, accounts, delivered)
}
