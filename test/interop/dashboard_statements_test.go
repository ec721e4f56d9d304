//go:build interop

package interop

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// withStray has a second host send a commit of an account that is in step, with a rev that is ahead.
func withStray(t *testing.T) (r *smallRelay, p *page, account *atptest.Account, other *harness.Host) {
	r, account, other = startSmallRelay(t), atptest.NewAccount("author"), harness.NewHost(t)
	r.postLarge(t, account, 1)
	r.Do(t, "hosts", "add", r.host.Name, other.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	twin := atptest.NewAccount("author")
	twin.Now = func() time.Time { return time.Now().Add(2 * time.Minute) }
	other.Send(t, twin.Post().Frame(1), nil)
	p = openDashboard(t, r.Node)
	p.awaitExplanation(account.DID, "not coming through", other.Name)
	return r, p, account, other
}

func TestDashboardCallsAnAccountThatPostsAtHomeInStep(t *testing.T) {
	r, p, account, _ := withStray(t)
	r.postLarge(t, account, 1)
	r.AwaitCursor(t, r.host.URL, 2)
	p.awaitExplanation(account.DID, account.Head.Rev.String())
	require.Contains(t, p.text("#explanation[open]"), "in step")
}

func TestDashboardRemembersAStrayCommitOfABannedHost(t *testing.T) {
	r, p, account, other := withStray(t)
	r.AwaitCursor(t, other.URL, 1)
	r.Do(t, "hosts", "ban", other.Name)
	p.await("#hosts", "banned")
	p.awaitExplanation(account.DID, "Last rev")
	require.Contains(t, p.text("#explanation[open]"), other.Name)
}

func TestDashboardShowsALatencyOfOverHalfAMinute(t *testing.T) {
	r := startSmallRelay(t)
	p := openDashboard(t, r.Node)
	r.directory.FailUntil(r.signUp(t, "late"), time.Now().Add(33*time.Second))
	r.Do(t, "hosts", "add", r.host.Name)
	const figure = "#figures .figure:nth-child(2)"
	var shown string
	require.Eventually(t, func() bool { shown = p.text(figure + " strong"); return shown != "–" }, harness.Patience, 100*time.Millisecond)
	require.Regexp(t, `^(3[1-9]|[4-9]\d) s$`, shown)
}

func TestDashboardWaitsForTheCommitOfAnAccountThatWasHeld(t *testing.T) {
	r := startSmallRelay(t)
	r.Do(t, "hosts", "limit", "default", "--accounts", "1")
	r.signUp(t, "first")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	did, p, feed := r.signUp(t, "held"), openDashboard(t, r.Node), harness.Subscribe(t, r.URL, 0)
	p.awaitExplanation(did, "is held")
	r.Do(t, "hosts", "limit", "default", "--accounts", "2")
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); {
		p.awaitExplanation(did, "Host")
		if shown := p.text("#explanation[open] .badge"); shown == "coming through" {
			require.Eventually(t, func() bool { return len(feed.History().Of(did, harness.Commit, harness.Sync)) > 0 }, 5*time.Second, 10*time.Millisecond)
		} else {
			require.Contains(t, []string{"delayed", "not coming through"}, shown)
		}
	}
}

func TestDashboardSaysThatARestartHasCutItsRefusalsShort(t *testing.T) {
	r := startSmallRelay(t)
	openDashboard(t, r.Node).await("#refusals-note", "a node has counted only since")
}

// Forgeries are refused half a minute after they are read.
func TestDashboardLeavesForgeriesOutOfTheRetentionThatFits(t *testing.T) {
	r, account, forger := startSmallRelay(t), atptest.NewAccount("author"), atptest.NewAccount("forger")
	victim := atptest.NewAccount("victim")
	forger.DID = victim.DID
	other := harness.NewHost(t)
	r.directory.Publish(account.DID, account.Document(r.host.URL))
	r.directory.Publish(victim.DID, victim.Document(other.URL))
	flags := []string{"--max-disk", "4GB", "--rewrite-after", "1s"}
	flooded, spared := harness.StartRelay(t, r.directory.URL, 1, flags...)[0], harness.StartRelay(t, r.directory.URL, 1, flags...)[0]
	flooded.Do(t, "hosts", "add", r.host.Name, other.Name)
	spared.Do(t, "hosts", "add", r.host.Name)
	for seq := range int64(150) {
		r.host.Send(t, account.Post().Frame(seq+1), nil)
		for i := range int64(8) {
			other.Send(t, forger.Post().Frame(8*seq+i+1), nil)
		}
		time.Sleep(200 * time.Millisecond)
	}
	fits := func(n *harness.Node) float64 {
		var status wire.Cluster
		require.NoError(t, json.Unmarshal([]byte(n.Do(t, "cluster", "status", "--json")), &status))
		return status.FitSeconds
	}
	require.InEpsilon(t, fits(spared), fits(flooded), 0.5)
	require.Regexp(t, `Retention that fits\s+[\d,.]+ h`, openDashboard(t, flooded).text("#figures"))
}
