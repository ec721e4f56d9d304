package repair

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// sweepAfterReset returns once the sweep is over.
func (w *world) sweepAfterReset() {
	w.host.Marked = 0
	w.do(func() { w.progress.Epoch = 1 })
	w.repairer.Watch(w.host)
	w.await(func() bool { return w.compared == 1 })
}

func refuse(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusNotFound) }

func TestAListThatWasRefusedOnceIsReadAgain(t *testing.T) {
	w := newWorld(t)
	for i := range 2 * askedTogether {
		_, account := w.add(fmt.Sprint("behind", i), 1)
		account.Mark = 0
	}
	w.methods["listRepos"] = func(out http.ResponseWriter, r *http.Request) {
		delete(w.methods, "listRepos")
		refuse(out, r)
	}
	w.sweepAfterReset()
	w.do(func() {
		require.Equal(t, askedTogether, w.calls["getRepoStatus"])
		for _, account := range w.accounts {
			require.NotZero(t, account.Mark)
		}
	})
}

func TestAHostThatCannotListIsAskedAboutAbsentAndSilentAccounts(t *testing.T) {
	w := newWorld(t)
	_, absent := w.add("absent", 0)
	absent.Mark, absent.HostStatus, absent.StatusSeq = 0, model.Absent, 1
	_, silent := w.add("silent", 1)
	silent.Mark, silent.Head, silent.Listed = 0, model.Head{}, model.Listed{Rev: silent.Head.Rev, Commit: silent.Head.Commit}
	w.methods["listRepos"] = refuse
	w.sweepAfterReset()
	w.do(func() {
		require.NotZero(t, absent.Mark, "its host has it again")
		require.NotZero(t, silent.Mark, "it has written")
	})
}

func TestABrokenAccountDoesNotEndTheAsking(t *testing.T) {
	w := newWorld(t)
	for i := range askedTogether + 1 {
		_, account := w.add(fmt.Sprint("account", i), 1)
		account.Mark, account.Held = 0, true // so that it is not asked about
	}
	dids := slices.Sorted(maps.Keys(w.accounts))
	broken, behind := w.accounts[dids[0]], w.accounts[dids[askedTogether]]
	broken.Held, behind.Held = false, false
	w.methods["listRepos"] = refuse
	w.methods["getRepoStatus"] = func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("did") == broken.DID {
			out.WriteHeader(http.StatusInternalServerError)
		} else {
			w.answer(out, r)
		}
	}
	w.sweepAfterReset()
	w.do(func() { require.NotZero(t, behind.Mark) })
}
