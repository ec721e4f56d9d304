//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (r *smallRelay) nextSeq() int64 { return r.host.Sent().Last().Seq + 1 }

func TestDashboardExplainsCommitsFromAnotherHost(t *testing.T) {
	r, other, account := startSmallRelay(t), harness.NewHost(t), atptest.NewAccount("stray")
	r.directory.Publish(account.DID, account.Document(r.host.URL))
	r.Do(t, "hosts", "add", r.host.Name, other.Name)
	p := openDashboard(t, r.Node)
	other.Send(t, account.Post().Frame(1), nil)
	p.awaitExplanation(account.DID, "not coming through", "came from "+other.Name, "directory names "+r.host.Name)
}

func TestDashboardExplainsEveryAccountWithAWrongKey(t *testing.T) {
	r := startSmallRelay(t)
	r.Do(t, "hosts", "add", r.host.Name)
	p := openDashboard(t, r.Node)
	var dids []string
	for i := range 3 {
		account := atptest.NewAccount(fmt.Sprint("forger", i))
		r.directory.Publish(account.DID, account.Document(r.host.URL))
		account.RotateKey()
		r.host.Send(t, account.Post().Frame(r.nextSeq()), nil)
		dids = append(dids, account.DID)
	}
	p.awaitExplanation(r.host.Name, "not coming through", "3 of its accounts", "bad signature")
	for _, did := range dids {
		p.awaitExplanation(did, "not coming through", "bad signature")
	}
}

func TestDashboardShowsARefusedConsumerUntilItIsBanned(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	harness.Subscribe(t, r.URL, 0)
	for range 2 {
		conn, _, _, err := ws.Dial(t.Context(), "ws://"+r.Listen+"/xrpc/com.atproto.sync.subscribeRepos?cursor=99")
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	p.await("#consumers tbody tr:first-child td:first-child", "refused")
	p.await("#consumers-note", "of 1 behind")
	require.NotContains(t, p.text("#consumers tbody tr:first-child"), "Disconnect")
	p.act("main [data-action=banConsumer]:not([data-subject])", "subject", "::ffff:127.0.0.1/128")
	p.await("#consumers", "Nobody")
}

func TestDashboardSaysWhatALiftedBanLeaves(t *testing.T) {
	r := startSmallRelay(t)
	r.Do(t, "consumers", "ban", "192.0.2.0/24", "192.0.2.7")
	r.Do(t, "domains", "ban", "example.com", "pds.example.com")
	p := openDashboard(t, r.Node)
	for subject, wider := range map[string]string{"192.0.2.7/32": "the range 192.0.2.0/24", "pds.example.com": "the domain example.com"} {
		row := fmt.Sprintf("#bans [data-subject=%q]", subject)
		p.act(row)
		p.await("#notice", "stays banned", wider)
		p.do(chromedp.WaitNotPresent(chromedp.CSS(row)))
	}
}

func TestDashboardTellsAHostsTakedownFromAnOperators(t *testing.T) {
	r, account := startSmallRelay(t), atptest.NewAccount("author")
	r.postLarge(t, account, 1)
	r.host.Send(t, account.AccountFrame(r.nextSeq(), false, "takendown"), nil)
	r.Do(t, "hosts", "add", r.host.Name)
	p := openDashboard(t, r.Node)
	p.awaitExplanation(account.DID, "Its host says", "Take down account")
	require.NotContains(t, p.text("#explanation"), "Restore account")
	require.Contains(t, r.Do(t, "accounts", "restore", account.DID), "only the host")
}

func TestDashboardDoubtsARedactedStrangerAndNamesItsFiguresSpan(t *testing.T) {
	r, did := startSmallRelay(t), atptest.NewAccount("nobody").DID
	p := openDashboard(t, r.Node)
	require.NotContains(t, evaluate[string](p, `document.querySelector('#leading-events').closest('section').innerText`), "in 5 minutes")
	p.explain(did)
	p.act(inExplanation("redact"), "again", did)
	p.await("#notice", "Redacted", "check its spelling")
}

func TestDashboardSaysThatItsPasswordIsRefused(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	// A browser would ask for the new password itself, so the answer is put in its place.
	evaluate[bool](p, `Boolean(window.fetch = async () => Response.json({error: 'AuthenticationRequired', message: 'wrong password'}, {status: 401}))`)
	p.await("#health", "password refused")
}

func TestDashboardKnowsTheRetentionThatFitsWhileAHostWaitsForRoom(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	r := &smallRelay{harness.StartRelay(t, directory.URL, 1, "--max-disk", "40MB")[0], directory, harness.NewHost(t)}
	r.postLarge(t, atptest.NewAccount("author"), 150)
	r.Do(t, "hosts", "add", r.host.Name)
	openDashboard(t, r.Node).await("#problems", "the disks hold")
}

func TestDashboardShowsOnlyTheNewestExplanation(t *testing.T) {
	r, p := startSmallRelay(t), newPage(t)
	p.beforeEachLoad(`{
		const send = fetch;
		const released = new Promise((resolve) => { window.release = resolve; });
		window.fetch = async (url, options) => {
			const answer = await send(url, options);
			if (!url.search.includes('slow')) return answer;
			const body = await answer.json();
			await released;
			return { ok: true, json: async () => (setTimeout(() => { document.title = 'answered'; }), body) };
		};
	}`)
	p.open(r.Node)
	p.fill("#subject", "did:web:slow.example.com\r")
	p.explain("did:web:quick.example.com")
	evaluate[bool](p, `Boolean(release())`)
	p.await("title", "answered")
	require.NotContains(t, evaluate[string](p, `document.querySelector('#explanation').innerHTML`), "slow")
}

func TestDashboardSaysThatARestoredHostStaysBanned(t *testing.T) {
	r := startSmallRelay(t)
	r.signUp(t, "author")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	r.Do(t, "hosts", "takedown", r.host.Name, "--yes")
	r.Do(t, "domains", "ban", r.host.Name)
	p := openDashboard(t, r.Node)
	p.explain(r.host.Name)
	p.act(inExplanation("restoreHost"))
	p.await("#notice", "stays banned", "after its seq 1")
	require.Contains(t, r.Do(t, "hosts", "restore", r.host.Name), "stays banned")
}

func TestDashboardGivesItsReasonsInPlainWords(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	p.act("main [data-action=limit]:not([data-subject])", "subject", "default", "accounts", strings.Repeat("9", 30))
	p.await("#action-outcome", "must be a whole number of up to 18 digits")
	p.click("#action-cancel")

	p.do(chromedp.EmulateViewport(375, 700))
	for range 2 {
		conn, _, _, err := ws.Dial(t.Context(), "ws://"+r.Listen+"/xrpc/com.atproto.sync.subscribeRepos?cursor=99")
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	p.await("#consumers", "refused", "FutureCursor")
}
