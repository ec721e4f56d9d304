//go:build regress

package repair

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func answer(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// keepBusy has another account write until the test ends, so that the stream soon shows a gap.
func (w *world) keepBusy() {
	a, done := w.known("neighbour"), make(chan struct{})
	w.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; w.t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			a.post(1)
		}
	}()
}

func TestAGapIsMendedWhateverCallsTheHostLacks(t *testing.T) {
	missing := answer(http.StatusNotImplemented, "")
	for name, calls := range map[string]map[string]http.HandlerFunc{
		"no status":        {"getRepoStatus": answer(http.StatusBadRequest, `{"error":"InvalidRequest"}`)},
		"no head anywhere": {"getRepoStatus": answer(http.StatusOK, `{"did":"did:web:server","active":true}`), "getLatestCommit": missing, "listRepos": missing},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for method, with := range calls {
				w.host.replace(method, with)
			}
			a := w.known("gap")
			w.keepBusy()
			a.write()
			a.post(2)
			a.require("commit sync commit")
		})
	}
}

func TestAPageThatFailsHoldsBackNoEarlierOne(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.known("lost")
	w.keepBusy()
	head := a.write().Head
	first := fmt.Sprintf(`{"cursor":"next","repos":[{"did":%q,"head":%q,"rev":%q}]}`, a.DID, head.Commit, head.Rev)
	w.host.replace("listRepos", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") != "" {
			out.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprint(out, first)
	})
	a.require("commit sync")
}

func TestARecordIsAskedForAgain(t *testing.T) {
	w := newWorld(t)
	a := w.known("sparing")
	w.host.replace("getRecord", func(out http.ResponseWriter, _ *http.Request) {
		w.host.replace("getRecord", nil)
		out.WriteHeader(http.StatusInternalServerError)
	})
	commit := a.write()
	_, sections, err := car.Sections(nil, commit.Message.Blocks)
	require.NoError(t, err)
	var proof [][]byte
	for _, block := range sections {
		if !bytes.Contains(block.Data, []byte("$type")) {
			proof = append(proof, block.Data)
		}
	}
	commit.Message.Blocks = atptest.CAR(commit.Head.Commit, proof...)
	w.host.stream(commit.Frame)
	a.require("commit commit")
}

func TestACommitWithNeitherSinceNorPrevDataStaysACommit(t *testing.T) {
	w := newWorld(t)
	a := w.known("terse")
	commit := a.write()
	commit.Message.Since, commit.Message.PrevData = nil, nil
	w.host.stream(commit.Frame)
	a.require("commit commit")
}

func TestAccountsBehindManyStrangersInAListAreLearnt(t *testing.T) {
	w := newRelay(t, "--sweep-interval", "2s")
	a := w.account("silent")
	a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	head, list := a.write().Head, `{"repos":[`
	entry := func(did string) string {
		return fmt.Sprintf(`{"did":%q,"head":%q,"rev":%q}`, did, head.Commit, head.Rev)
	}
	for i := range 1200 {
		list += entry(fmt.Sprint("did:plc:stranger", i)) + ","
	}
	w.host.replace("listRepos", answer(http.StatusOK, list+entry(a.DID)+"]}"))
	w.relay.Do(t, "hosts", "add", w.host.Name)
	require.Eventually(t, func() bool { return len(w.relay.ListRepos(t)) == 1 }, harness.Patience, time.Second)
}

func TestAccountsThatAreLearntDuringASweepAreNotChecked(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	other, a := w.known("other"), w.account("silent")
	a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	a.Post()
	var checks atomic.Int32
	w.host.replace("getRepoStatus", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("did") == a.DID {
			checks.Add(1)
		}
		w.host.honest(out, r)
	})
	entry := func(a account) string {
		return fmt.Sprintf(`{"did":%q,"head":%q,"rev":%q}`, a.DID, a.Head.Commit, a.Head.Rev)
	}
	learnt := make(chan struct{})
	w.host.replace("listRepos", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") == "" {
			fmt.Fprintf(out, `{"cursor":"next","repos":[%s]}`, entry(a))
			return
		}
		select {
		case <-learnt:
		case <-r.Context().Done():
		}
		fmt.Fprintf(out, `{"repos":[%s]}`, entry(other))
	})
	require.Eventually(t, func() bool { return len(w.relay.ListRepos(t)) == 2 }, harness.Patience, 100*time.Millisecond)
	close(learnt)
	time.Sleep(5 * time.Second)
	require.Zero(t, checks.Load())
}

func TestAHostThatCannotListIsAskedAboutEachAccount(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	w.host.replace("listRepos", answer(http.StatusNotImplemented, ""))
	a := w.known("lost")
	w.keepBusy()
	a.write()
	a.require("commit sync")
}

func TestAListThatAlwaysFailsIsLikeNone(t *testing.T) {
	w := newRelay(t, "--sweep-interval", "2s")
	w.host.replace("listRepos", answer(http.StatusOK, "<html>"))
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	a := w.known("lost")
	w.keepBusy()
	a.write()
	a.require("commit sync")
}
