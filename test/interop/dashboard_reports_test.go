//go:build interop

package interop

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestDashboardWarnsOfEachChangeThatIsNotSaved(t *testing.T) {
	t.Parallel()
	bucket, directory := fakebucket.Start(t), harness.NewDirectory(t)
	r := &smallRelay{harness.NewNode(t, directory.URL), directory, harness.NewHost(t)}
	r.Env = append(r.Env, fakebucket.Env(bucket.URL)...)
	r.Start(t, "--archive", "s3://"+fakebucket.Name+"/relay")
	harness.AwaitHealth(t, r.Node)
	did := r.signUp(t, "author")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	p := newPage(t)
	p.beforeEachLoad(`{ const later = setTimeout; window.setTimeout = (run, ms) => later(run, ms === 10000 ? 0 : ms); }`) // a plain notice goes at once
	p.open(r.Node)
	bucket.SetFault(fakebucket.Refuse(http.StatusForbidden, "AccessDenied"))

	p.act("main [data-action=takeDown]", "subject", did)
	p.await("#notice", "Took down", "Warning: ")
	p.act("main [data-action=banDomain]", "subject", "spam.test")
	p.await("#notice", "Banned spam.test", "Warning: ")
	p.explain(r.host.Name)
	p.act(inExplanation("redactHost"), "again", r.host.Name)
	p.await("#notice", "Redacted", "The bytes are erased next", "Warning: ")
}

func TestDashboardGuessesAtNoComma(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	p.act("main [data-action=limit]", "subject", "default", "rate", "0,500")
	p.await("#action-outcome", "events must be a number without that comma")
	p.submit("rate", "0.5", "accounts", "0,500")
	p.await("#action-outcome", "accounts must be a number without that comma")
	require.Equal(t, "no limits\n", r.Do(t, "hosts", "limits"))
	p.submit("accounts", "1,500")
	p.await("#notice", "Changed the limits")
	require.Regexp(t, `1500 +0\.5\n`, r.Do(t, "hosts", "limits"))
}

func TestDashboardReportsOnlyWhatItHasDone(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	p.act("main [data-action=addHost]", "subject", harness.StartRelay(t, r.Directory, 1)[0].URL)
	p.await("#action-outcome.bad", "the server is a relay")
	p.submit("subject", harness.FreeAddress(t))
	p.await("#notice", "does not answer as a host now")
	p.act("main [data-action=banConsumer]", "subject", "192.0.2.7")
	p.await("#notice", "--trusted-proxies")

	// The list has yet to show that another operator has lifted the ban.
	r.Do(t, "domains", "ban", "spam.test")
	p.await("#bans", "spam.test")
	p.await("#hosts", "offline") // the page no longer shifts
	p.click("#bans [data-action=unbanDomain]")
	p.await("#action[open]", "Unban domain")
	r.Do(t, "domains", "unban", "spam.test")
	p.submit()
	p.await("#notice", "no such ban")
}

func TestDashboardNamesTheConsumerThatItDisconnects(t *testing.T) {
	r := startSmallRelay(t)
	harness.Subscribe(t, r.URL, 0)
	harness.Subscribe(t, r.URL, 0)
	p := openDashboard(t, r.Node)
	p.await("#consumers", "#1, connected", "#2, connected")
	p.click(`#consumers [data-action=disconnect][data-id="2"]`)
	p.await("#action[open]", "It is #2, connected")
	p.submit()
	p.await("#notice", "Disconnected the consumer at 127.0.0.1, #2")
	r.AwaitOutput(t, `msg="a consumer left" id=2`)
}

func TestDashboardEvensOutAFeedThatMovesInSteps(t *testing.T) {
	p := openDashboard(t, startSmallRelay(t).Node)
	p.do(chromedp.Evaluate[chromedp.Void](`void import('./assets/panels.js').then(({ evenRates }) => {
		const points = [400, 600, 400, 600, 500, 400].map((rate, i) => ({ time: 2 * i, rate }));
		document.body.append('rates ' + evenRates({ points }).points.slice(-2).map((point) => point.rate));
	})`))
	p.await("body", "rates 500,500")
}

func TestDashboardSaysThatItsNodeIsPaused(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	defer r.Pause()()
	p.await("#health.bad", "not answering")
}
