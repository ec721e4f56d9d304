//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// smallRelay is a lone node, and a host that it does not read yet.
type smallRelay struct {
	*harness.Node
	directory *harness.Directory
	host      *harness.Host
}

func startSmallRelay(t *testing.T) *smallRelay {
	t.Parallel()
	directory := harness.NewDirectory(t)
	return &smallRelay{harness.StartRelay(t, directory.URL, 1)[0], directory, harness.NewHost(t)}
}

func (r *smallRelay) signUp(t *testing.T, name string) (did string) {
	account := atptest.NewAccount(name)
	r.directory.Publish(account.DID, account.Document(r.host.URL))
	frame := account.Post().Frame(r.host.Sent().Last().Seq + 1)
	r.host.Send(t, frame, account.Export(0))
	return account.DID
}

func inExplanation(action string) string { return "#explanation[open] [data-action=" + action + "]" }

func TestDashboardManagesHosts(t *testing.T) {
	r := startSmallRelay(t)
	p, name := openDashboard(t, r.Node), r.host.Name
	p.act("main [data-action=limit]", "subject", "default", "accounts", "many")
	p.await("#action-outcome", "must be a number")
	p.submit("accounts", "1")
	p.await("#limits", "default")

	r.signUp(t, "first")
	p.act("main [data-action=addHost]", "subject", "not a host")
	p.await("#action-outcome.bad", "not a host")
	p.submit("subject", r.host.URL)
	r.AwaitCursor(t, r.host.URL, 1)
	r.signUp(t, "second")
	p.await("#hosts", name, "throttled")
	p.await("#figures", "1 held")
	p.await("#leading-newAccounts", name+"\t2\t100%")
	p.click("#limits [data-action=limit]")
	p.await("#action-present", "accounts: 1; events a second: not set")
	p.click("#action-cancel")
	p.click("h2 [data-action=limit]")
	p.fill("#action [name=subject]", name)
	p.await("#action-present", "accounts: 1; events a second: unlimited")
	p.click("#action-cancel")

	r.Do(t, "hosts", "add", harness.NewHost(t).Name)
	p.await("#hosts-note", "2, busiest")
	p.click("#refusals button")
	p.await("#hosts-note", "1, busiest", "over account limit")
	p.await("#hosts", name)
	p.click("#hosts-note button")
	p.act("#limits [data-action=clearLimits]")
	p.await("#figures", "0 held")

	for _, step := range []struct {
		action, outcome, explained string
		fields                     []string
	}{
		{"banHost", "Banned", "is banned", nil},
		{"unbanHost", "Unbanned", "Accounts", nil},
		{"dropBacklog", "It is read from after its seq 2", "Host's seq", []string{"again", name}},
		{"takeDownHost", "Took down " + name + " and 2 of", "hosts restore", []string{"again", name}},
		{"unbanHost", "Unbanned", "hosts restore", nil},
		{"restoreHost", "Restored " + name + " and 2 of", "Accounts", nil},
		{"removeHost", "Removed", "is unknown", nil},
		{"banHost", "Banned", "is banned", nil},
		{"unbanHost", "Unbanned", "is unknown", nil},
	} {
		p.explain(name)
		p.act(inExplanation(step.action), step.fields...)
		p.await("#notice", step.outcome)
		require.Contains(t, r.Do(t, "explain", name), step.explained)
		if step.action == "removeHost" {
			name = "localhost:1" // a mistyped one; the end of a ban has the relay try a host that accounts name
		}
	}
	p.act("main [data-action=banDomain]", "subject", "*.Example.com")
	p.await("#bans", "example.com")
	p.act("#bans [data-action=unbanDomain]")
	p.await("#bans", "No domain")
}

func TestDashboardModeratesAccounts(t *testing.T) {
	r := startSmallRelay(t)
	did := r.signUp(t, "culprit")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	p := openDashboard(t, r.Node)
	p.act("main [data-action=takeDown]", "subject", did)
	p.await("#takedowns", did)
	p.act("#takedowns [data-action=restore]")
	p.await("#takedowns", "No account")

	p.explain(did)
	p.act(inExplanation("redact"))
	p.await("#action", "This cannot be undone", "again to confirm.")
	require.Contains(t, r.Do(t, "accounts", "redactions"), "no redactions")
	p.submit("again", did)
	p.await("#redactions", did)
	require.Contains(t, r.Do(t, "accounts", "takedowns"), did)
}

func TestDashboardShowsAndBansConsumers(t *testing.T) {
	r := startSmallRelay(t)
	for i := range 102 {
		agent := fmt.Sprintf("<b>client-%03d</b> %s", i, strings.Repeat("x", 150))
		conn, _, _, err := ws.Dialer{Header: ws.HandshakeHeaderHTTP{"User-Agent": {agent}}}.Dial(t.Context(), "ws://"+r.Listen+"/xrpc/com.atproto.sync.subscribeRepos")
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	p := openDashboard(t, r.Node)
	p.await("#consumers-note", "0 of 102 behind", "100 of 102")
	r.Do(t, "hosts", "add", r.host.Name)
	p.await("#hosts", r.host.Name)
	for _, width := range []int64{360, 901, 1000, 1100, 1201, 1280} {
		p.do(chromedp.EmulateViewport(width, 800))
		require.Equal(t, "live", evaluate[string](p, `document.querySelector('#consumers td').innerText`))
		require.Empty(t, evaluate[[]string](p, `['html', '#consumers', '#hosts'].filter((s) => document.querySelector(s).scrollWidth > document.querySelector(s).clientWidth)`), "too wide for %d px", width)
		require.Empty(t, evaluate[[]string](p, `[...document.querySelectorAll('td.name')].filter((e) => e.clientHeight > 60).map((e) => e.innerText)`), "wrapped over two lines at %d px", width)
		p.screenshot(fmt.Sprint(width))
	}
	p.fill("#consumer", "CLIENT-101")
	p.await("#consumers-note", "showing 1,")
	p.await("#consumers", "<b>client-101</b>")
	p.act("#consumers [data-action=disconnect]")
	p.await("#consumers-note", "0 of 101")
	p.act("main [data-action=banConsumer]", "subject", "127.0.0.1")
	p.await("#consumers", "Nobody")
	p.await("#bans", "127.0.0.1/32")
}

// awaitPolls waits until the page has had more answers about the hosts.
func (p *page) awaitPolls() {
	const polls = `performance.getEntriesByType('resource').filter((e) => e.name.includes('/admin/hosts?')).length`
	p.do(chromedp.Evaluate[chromedp.Void](`performance.clearResourceTimings()`))
	harness.Await(p.t, func() error {
		if count := evaluate[int](p, polls); count < 2 {
			return fmt.Errorf("the page has polled %d times", count)
		}
		return nil
	})
}

func TestDashboardKeepsClicksSelectionsAndSearches(t *testing.T) {
	r := startSmallRelay(t)
	r.signUp(t, "author")
	r.Do(t, "hosts", "add", r.host.Name)
	p := openDashboard(t, r.Node)
	p.await("#leading-events", r.host.Name)
	p.do(chromedp.EmulateViewport(360, 300))
	x, y := p.find("#hosts [data-explain]")
	mouse := func(kind input.DispatchMouseEventType) {
		p.do(chromedp.MouseEvent(kind, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
	mouse(input.DispatchMouseEventTypeMousePressed)
	p.awaitPolls()
	mouse(input.DispatchMouseEventTypeMouseReleased)
	p.await("#explanation[open]", r.host.Name)
	require.True(t, evaluate[bool](p, `((d) => d.scrollHeight > d.clientHeight && d.scrollTop === 0)(document.querySelector('#explanation'))`), "a long explanation opens at its top")
	p.click("#explanation form button")

	p.do(chromedp.EmulateViewport(1280, 800), chromedp.Evaluate[chromedp.Void](`getSelection().selectAllChildren(document.querySelector('#hosts td'))`))
	p.awaitPolls()
	require.Equal(t, r.host.Name, evaluate[string](p, `getSelection().toString().trim()`))

	p.fill("#search", "localhost")
	p.do(chromedp.SendKeys(chromedp.CSS("#status"), "b"))
	p.await("#hosts", "the filter hides them")
	p.do(chromedp.Reload())
	p.await("#hosts", "the filter hides them")
	p.click("#hosts button")
	p.await("#hosts", r.host.Name)
	require.Equal(t, "?search=localhost", evaluate[string](p, `location.search`))

	p.click("#explain-form button")
	p.await("#explanation[open]", "Type a DID")
	p.click("#explanation form button")
	p.explain("alice.invalid")
	p.click("#explanation form button")
	p.fill("#subject", "@alice.invalid\r")
	p.await("#explanation[open]", "no handle that resolves")
}

func TestDashboardNamesSilentNodesAndTheAgeOfItsFigures(t *testing.T) {
	t.Parallel()
	nodes := harness.StartRelay(t, harness.NewDirectory(t).URL, 3)
	p := openDashboard(t, nodes[0])
	p.await("#nodes", nodes[1].ClusterAddr, nodes[2].ClusterAddr)
	nodes[1].Kill()
	nodes[2].Kill()
	requireSilent := func() {
		p.await("#problems", "no leader", "heard from no leader for", "the feed has stopped", "(2 of 3 nodes)")
		p.await("#nodes", nodes[0].ClusterAddr+"\tanswers", nodes[1].ClusterAddr+"\tsilent", nodes[2].ClusterAddr+"\tsilent")
	}
	requireSilent()
	require.Regexp(t, `figures are as of [\d.]+ s ago`, p.text("#problems"))
	p.do(chromedp.Reload())
	requireSilent()
	p.await("#problems", "no figures")

	nodes[0].Kill()
	p.await("#problems", "This node does not answer.")
	nodes[0].Env = append(nodes[0].Env, "DRIFTWOOD_ADMIN_PASSWORD=")
	nodes[0].Start(t)
	p.do(chromedp.Navigate(nodes[0].URL + "/admin/"))
	p.await("body", "driftwood: the admin API is off")
}
