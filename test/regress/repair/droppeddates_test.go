//go:build regress

package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestNewCommitsWithSlowRevsAreNotTakenForADroppedBacklog(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	slow := w.account("slow")
	slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	post := func(count int) {
		for range count {
			commit := slow.write()
			commit.Message.Time = time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
			w.host.stream(commit.Frame)
		}
	}
	post(1)
	slow.require(commits(1))
	w.banSpam(200)
	w.mustDrop("201")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("next")
	time.Sleep(10 * time.Second)
	w.host.change(func() { w.host.cut, w.host.log = w.host.dials, nil })
	post(100)
	require.NoError(t, slow.misses(101, harness.Commit))
}

func TestABacklogWhoseEndWasGivenStaysDroppedWhenItsHostGoesBack(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	w.known("first")
	spam := w.banSpam(20)
	w.mustDrop("21", "--through=21")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("lost")
	require.Empty(t, w.feed.History().Of(spam.DID))
	w.host.change(func() { w.host.cut, w.host.log = w.host.dials, w.host.log[:15] })
	w.known("later")
	testkit.OpenBug(t, "dropped backlog returns", spam.misses(0, harness.Identity))
}

// banSpam returns an account that has changed its handle many times during a ban of its host.
func (w *world) banSpam(events int) account {
	w.relay.Do(w.t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(w.t)
	spam := w.account("spam")
	for range events {
		w.host.stream(func(seq int64) []byte { return spam.IdentityFrame(seq, fmt.Sprint("spam", seq, ".test")) })
	}
	return spam
}
