//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// freezeList has a host's list keep the account's present head, as the reference host's does through an importRepo.
func (a account) freezeList(h *host) {
	h.replace("listRepos", answer(http.StatusOK, `{"repos":[`+a.listed()+`]}`))
}

func (a account) listed() string {
	return fmt.Sprintf(`{"did":%q,"head":%q,"rev":%q}`, a.DID, a.Head.Commit, a.Head.Rev)
}

func TestAHeadThatNoListShowsIsFound(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("imports")
	a.freezeList(w.host)
	a.write()
	time.Sleep(70 * time.Second)
	require.Len(t, w.feed.History().Of(a.DID, harness.Sync), 1)
}

func TestEachSweepAsksForAShareOfTheHeads(t *testing.T) {
	harness.NeedsSimulation(t)
	const count, interval = 100, time.Minute
	w := newWorld(t, "--sweep-interval", interval.String())
	var accounts []account
	var list []string
	for i := range count {
		a := w.known(fmt.Sprint("imports ", i))
		accounts, list = append(accounts, a), append(list, a.listed())
	}
	w.host.replace("listRepos", answer(http.StatusOK, `{"repos":[`+strings.Join(list, ",")+`]}`))
	time.Sleep(interval)
	var asked atomic.Int64
	w.host.replace("getLatestCommit", func(out http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		w.host.honest(out, r)
	})
	time.Sleep(5 * interval)
	require.InDelta(t, count, asked.Load(), 25, "four shares of 25 are a round, and the fifth finds its end")
	for _, a := range accounts {
		a.write()
	}
	time.Sleep(6 * interval)
	for _, a := range accounts {
		require.Len(t, w.feed.History().Of(a.DID, harness.Sync), 1)
	}
}

func TestAskingForHeadsCostsALateStreamNoCommit(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("late")
	a.freezeList(w.host)
	w.host.change(func() { w.host.late = 20 * time.Second })
	for range 20 {
		a.post(1)
		time.Sleep(5 * time.Second)
	}
	a.requireOnlyCommits(21)
}

func TestExplainCostsALateStreamNoCommit(t *testing.T) {
	w := newWorld(t)
	a := w.known("late")
	time.Sleep(10 * time.Second) // for the first sweep
	w.host.change(func() { w.host.late = time.Minute })
	a.post(3)
	time.Sleep(8 * time.Second)
	w.relay.Do(t, "explain", a.DID)
	a.require(commits(4))
}

func TestAHeadThatNoListShowsIsFoundSoonAfterAMove(t *testing.T) {
	w, other := newWorld(t, "--sweep-interval", "10s"), newHost(t)
	w.relay.Do(t, "hosts", "add", other.Name)
	a := w.known("imports")
	w.directory.Publish(a.DID, a.Document(other.URL))
	other.calls.Omit(t, a.SyncFrame(1), a.Export(0))
	a.freezeList(other)
	a.require("commit identity")
	time.Sleep(30 * time.Second)
	other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
	a.require("commit identity sync")
}
