package repair

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/places"
)

func TestAPageWaitsForItsMemoryUnreadUnlessItsHostHasTheAccounts(t *testing.T) {
	const listed = 500
	w := newWorld(t)
	var entries []string
	w.do(func() {
		for i := range listed {
			did := fmt.Sprintf("did:plc:%024d", i)
			w.accounts[did], entries = &model.Account{DID: did}, append(entries, `{"did":"`+did+`"}`)
		}
		w.methods["listRepos"] = func(out http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(out, `{"repos":[%s]}`, strings.Join(entries, ","))
		}
	})
	room := places.New(listed*entryBytes*3/2, 100*time.Millisecond)
	read := func(accounts int64, visit func(*pass)) (whole bool, calls int) {
		h := newHost(w.repairer, w.host)
		h.state.Accounts = accounts
		w.do(func() { calls = -w.calls["listRepos"] })
		p := h.newPass(room)
		defer p.close()
		whole, _ = p.eachPage("", func(*page) bool { visit(p); return p.ctx.Err() == nil })
		w.do(func() { calls += w.calls["listRepos"] })
		return whole, calls
	}
	holding := make(chan *pass)
	go read(0, func(p *pass) {
		holding <- p
		<-p.ctx.Done()
	})
	stalled := <-holding

	whole, calls := read(listed, func(*pass) {})
	require.True(t, whole && calls == 1 && stalled.ctx.Err() == nil, "a host that has the accounts needs no place")

	whole, calls = read(0, func(*pass) { require.ErrorIs(t, context.Cause(stalled.ctx), errGaveWay) })
	require.True(t, whole)
	require.Equal(t, 2, calls, "the page is dropped while it waits")
}

func TestOnlyARoutineSweepRestsLongerWhileTheNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rest := func(routine bool, busyFor time.Duration) time.Duration {
			began, p := time.Now(), &pass{host: &host{Repairer: new(Repairer)}, routine: routine}
			p.ctx, p.config.Busy = t.Context(), func() bool { return time.Since(began) < busyFor }
			p.rest(time.Second)
			return time.Since(began)
		}
		require.Equal(t, time.Second, rest(true, 0))
		require.Equal(t, time.Second, rest(false, time.Hour))
		require.Equal(t, 3*time.Second, rest(true, 3*time.Second))
		require.Equal(t, 20*time.Second, rest(true, time.Hour))
	})
}

func TestASweepThatGivesWayIsMadeAgain(t *testing.T) {
	w := newWorld(t)
	w.repairer.sweepRoom, w.host.Marked = places.New(1, time.Millisecond), 0
	var entries []string
	for i := range 2 * freeEntries {
		repo, account := w.add(fmt.Sprint("behind", i), 1)
		w.do(func() { account.Mark = 0 })
		entries = append(entries, fmt.Sprintf(`{"did":%q,"rev":%q}`, repo.DID, repo.Head.Rev))
	}
	w.do(func() {
		w.progress.Epoch = 2
		w.methods["listRepos"] = func(out http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(out, `{"repos":[%s]}`, strings.Join(entries, ","))
			w.progress.Connected = w.calls["listRepos"] > 1 // the first page stays in memory for that
		}
	})
	w.repairer.Watch(w.host)
	require.Eventually(t, func() bool {
		place := w.repairer.sweepRoom.TryTakeMany(1, nil)
		if place != nil {
			place.Leave()
		}
		return place == nil
	}, time.Minute, time.Millisecond)
	place, err := w.repairer.sweepRoom.Take(t.Context(), func() {})
	require.NoError(t, err)
	place.Leave()
	w.do(func() {
		require.Zero(t, w.compared, "the reset has not been made up for")
		w.progress.Connected = true
	})
	w.await(func() bool { return w.compared == 2 })
	w.do(func() {
		for _, account := range w.accounts {
			require.NotZero(t, account.Mark)
		}
	})
}

func TestALearnerThatGivesWayGoesOnAfterItsTurn(t *testing.T) {
	const listed = 2 * learnedTogether
	w := newWorld(t)
	w.repairer.learnRoom = places.New(1, time.Millisecond)
	var entries []string
	for i := range listed {
		repo, account := w.add(fmt.Sprint("silent", i), 0)
		*account = model.Account{DID: repo.DID}
		entries = append(entries, fmt.Sprintf(`{"did":%q,"rev":%q,"head":%q}`, repo.DID, repo.Head.Rev, repo.Head.Commit))
	}
	w.methods["listRepos"] = func(out http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(out, `{"repos":[%s]}`, strings.Join(entries, ","))
	}
	count := func(is func(*model.Account) bool) (n int) {
		for _, account := range w.accounts {
			if is(account) {
				n++
			}
		}
		return n
	}
	newHost(w.repairer, w.host).startLearning("")
	w.await(func() bool { return count(isResolved) > 0 })
	place, err := w.repairer.learnRoom.Take(t.Context(), func() {})
	require.NoError(t, err)
	place.Leave()
	w.await(func() bool { return count(func(a *model.Account) bool { return a.Listed.Rev != 0 }) == listed })
}
