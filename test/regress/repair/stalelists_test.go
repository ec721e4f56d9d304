//go:build regress

package repair

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// freezeList has a host's list keep the account's present head, as the reference host's does through an importRepo.
func (a account) freezeList(h *host) {
	h.replace("listRepos", answer(http.StatusOK, fmt.Sprintf(`{"repos":[{"did":%q,"head":%q,"rev":%q}]}`, a.DID, a.Head.Commit, a.Head.Rev)))
}

func TestAHeadThatNoListShowsIsFound(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("imports")
	a.freezeList(w.host)
	a.write()
	time.Sleep(70 * time.Second)
	var unseen error
	if len(w.feed.History().Of(a.DID, harness.Sync)) == 0 {
		unseen = errors.New("no sweep has noticed the head")
	}
	testkit.OpenBug(t, "t-record/03", unseen)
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
