//go:build upgrade

package upgrade

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestRecordsAboveTheBudgetAfterAnUpgradeAllStay(t *testing.T) {
	t.Parallel()
	directory, host, a := harness.NewDirectory(t), harness.NewLister(t), atptest.NewAccount("large")
	directory.Publish(a.DID, a.Document(host.URL))
	post := func(key int) atptest.Write {
		noise := make([]byte, 100_000)
		_, _ = rand.Read(noise)
		return atptest.Write{Path: fmt.Sprint(postCollection, "/k", key), Record: atptest.Record(fmt.Sprintf("%x", noise))}
	}
	a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	host.Omit(t, a.Commit(post(0), post(1), post(2), post(3)).Frame(1), a.Export(0))
	a.Now = time.Now
	n := &doubtful{Node: harness.NewNode(t, directory.URL)}
	n.Program, n.Flags = seventh.program, []string{"--keep-records=all"}
	n.Start(t)
	harness.AwaitHealth(t, n.Node)
	require.NoError(t, n.RequestCrawl(t.Context(), host.Name))
	n.awaitPosts(t, map[string]int{a.DID: 4})

	n.Stop(t)
	n.Program, n.Flags = "", nil
	n.Env = append(n.Env, "DRIFTWOOD_MAX_KEPT=200kB") // the earlier releases are tried on the folder too, and know no such flag
	n.Start(t)
	requireUpgraded(t, n.Node)
	host.Send(t, a.Commit(atptest.Write{Path: post(0).Path}, post(4), post(5)).Frame(1), a.Export(0))
	n.awaitPosts(t, map[string]int{a.DID: 4}) // three records, and the delete
	harness.Await(t, func() error {
		return n.HealthIs(t.Context(), http.StatusOK, "backfills lack new records of 1 accounts")
	})
	var plan jetstream.Plan
	require.NoError(t, harness.Call(t, n.URL, "", jetstream.Namespace+"planSnapshot", jetstream.PlanRequest{}, &plan))
	require.EqualValues(t, 1, plan.Lacking.Accounts)

	n.Stop(t)
	n.Flags = []string{"--max-kept=20MB"}
	n.Start(t)
	n.awaitPosts(t, map[string]int{a.DID: 6})
}
