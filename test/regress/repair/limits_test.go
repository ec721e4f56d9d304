//go:build regress

package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// lacks waits for the account's head, and returns an error unless so many commits have come.
func (a account) lacks(commits int) error {
	history := a.feed.Await(a.t, "the head", func(h harness.History) bool {
		return h.Of(a.DID, harness.Commit, harness.Sync).Last().Rev == a.Head.Rev.String()
	})
	if got := len(history.Of(a.DID, harness.Commit)); got < commits {
		return fmt.Errorf("%d of %d commits came", got, commits)
	}
	return nil
}

func TestWhatLeavesAThrottledHostsWindowBecomesASync(t *testing.T) {
	w := newWorld(t)
	a := w.known("throttled")
	w.relay.Do(t, "hosts", "limit", w.host.Name, "--rate", "1")
	w.restart(func() {}) // so that its reader is sure to have the limit
	const count = 300
	a.post(count)
	a.feed.Await(t, "a throttled commit", func(h harness.History) bool { return len(h.Of(a.DID)) > 1 })
	w.restart(func() { w.host.change(func() { w.host.expired = count }) })
	require.Error(t, a.lacks(1+count))
	require.NotEmpty(t, a.feed.History().Of(a.DID, harness.Sync))
	require.NoError(t, a.feed.History().Check())
}

func TestACommitThatWritesARecordTwiceStaysACommit(t *testing.T) {
	w := newWorld(t)
	a := w.known("twice")
	const path = "a.b.c/twice"
	commit := a.Commit(atptest.Write{Path: path, Record: atptest.Record("first")}, atptest.Write{Path: path, Record: atptest.Record("second")})
	w.host.calls.Omit(t, commit.Frame(1), a.Export(0))
	w.host.stream(commit.Frame)
	a.require(commits(2))
}

func TestACommitWhoseOpLacksPrevBecomesASync(t *testing.T) {
	w := newWorld(t)
	a := w.account("old")
	write := func(text string, prev bool) {
		commit := a.Commit(atptest.Write{Path: "a.b.c/d", Record: atptest.Record(text)})
		if !prev {
			commit.Message.Ops[0].Prev = nil
		}
		w.host.calls.Omit(t, commit.Frame(1), a.Export(0))
		w.host.stream(commit.Frame)
	}
	write("first", true)
	a.require("commit")
	write("second", false)
	a.require("commit sync")
}
