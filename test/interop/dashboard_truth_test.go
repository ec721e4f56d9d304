//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// postLarge sends so many commits of 200 kB.
func (r *smallRelay) postLarge(t *testing.T, account *atptest.Account, count int) {
	r.directory.Publish(account.DID, account.Document(r.host.URL))
	for range count {
		seq := r.host.Sent().Last().Seq + 1
		writes := account.NewPosts(1)
		writes[0].Record = atptest.Record(fmt.Sprint(seq, strings.Repeat("x", 200_000)))
		r.host.Send(t, account.Commit(writes...).Frame(seq), nil)
	}
}

func TestDashboardCountsNoJumpAndClosesAStalledConsumer(t *testing.T) {
	r, account := startSmallRelay(t), atptest.NewAccount("author")
	r.postLarge(t, account, 100)
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 100)
	r.Stop(t)
	r.Start(t, "--first-seq", "30000000000000")
	harness.AwaitHealth(t, r.Node)
	p := openDashboard(t, r.Node)
	for _, action := range []string{"disconnect", "banConsumer"} {
		conn, _, _, err := ws.Dial(t.Context(), "ws://"+r.Listen+"/xrpc/com.atproto.sync.subscribeRepos?cursor=0")
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		r.postLarge(t, account, 1)
		p.await("#consumers", "127.0.0.1")
		require.Regexp(t, `\t\d{2,3}\t`, p.text("#consumers tbody"), "it is some of the 100 events behind")
		p.act("#consumers [data-action=" + action + "]")
		p.await("#consumers", "Nobody")
	}
	require.NotRegexp(t, `[KMBT]`, p.text("#figures .figure:first-child strong")+evaluate[string](p, `document.querySelector('#rate').textContent`))
}

func TestDashboardShowsNoRateUntilItHasOne(t *testing.T) {
	r, p := startSmallRelay(t), newPage(t)
	p.beforeEachLoad(`{ const send = fetch; window.fetch = (url, options) => (url.pathname.endsWith('/activity') ? new Promise(() => {}) : send(url, options)); }`)
	p.open(r.Node)
	require.Equal(t, "–", p.text("#figures .figure:first-child strong"))
}

func TestDashboardExplainsAHostWhoseEveryEventIsRefused(t *testing.T) {
	r := startSmallRelay(t)
	did := r.signUp(t, "bystander")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	culprit := atptest.NewAccount("culprit")
	r.Do(t, "accounts", "takedown", culprit.DID)
	r.postLarge(t, culprit, 6)
	p := openDashboard(t, r.Node)
	p.awaitExplanation(r.host.Name, "not coming through", "were all refused", "taken down")
	p.screenshot("host")
	p.awaitExplanation(did, "Nothing holds the account back", "were all refused")
	require.NotContains(t, p.text("#explanation[open]"), "not coming through")
	r.signUp(t, "newcomer")
	p.awaitExplanation(r.host.Name, "connected and up to date")
}

func TestDashboardKeepsTheNamesInAWarning(t *testing.T) {
	t.Parallel()
	directory := harness.FreeAddress(t)
	p := openDashboard(t, harness.StartRelay(t, "http://"+directory, 1)[0])
	p.await("#problems", "This node: the feed waits for the directory", directory)
}

func TestDashboardNamesWhatAHostWaitsFor(t *testing.T) {
	t.Parallel()
	directory, account := harness.NewDirectory(t), atptest.NewAccount("author")
	r := &smallRelay{harness.StartRelay(t, directory.URL, 1, "--max-disk", "40MB")[0], directory, harness.NewHost(t)}
	r.postLarge(t, account, 150)
	r.Do(t, "hosts", "add", r.host.Name)
	p := openDashboard(t, r.Node)
	p.await("#hosts", "throttled", "room")
	p.awaitExplanation(account.DID, "delayed", "waits for its host", "room", "--retention")
	require.NotContains(t, p.text("#explanation"), "directory")
	p.screenshot("account")
}
