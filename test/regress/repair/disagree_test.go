//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// The new host wrote a commit before the move and dropped it. Its getLatestCommit is right throughout.
func TestAStatusThatTrailsVouchesForNoStray(t *testing.T) {
	for _, trails := range []bool{false, true} {
		t.Run(fmt.Sprint("trails=", trails), func(t *testing.T) {
			f := newFollowed(t, "--plc-unlimited=false")
			f.relay.Do(t, "hosts", "add", f.other.Name)
			a := f.settled("a")
			time.Sleep(3 * time.Second)
			fork := a.Fork()
			stray := fork.Post()
			if trails {
				f.other.replace("getRepoStatus", answer(http.StatusOK, `{"did":"`+a.DID+`","active":true,"rev":"`+fork.Head.Rev.String()+`"}`))
			}
			time.Sleep(2 * time.Second)
			f.move(a, f.other)
			time.Sleep(3 * time.Second)
			f.other.stream(stray.Frame)
			time.Sleep(15 * time.Second)
			f.other.replace("getRepoStatus", nil)
			time.Sleep(30 * time.Second)
			for _, e := range f.feed.History().Of(a.DID, harness.Commit) {
				require.NotEqual(t, fork.Head.Rev.String(), e.Rev, "the stray went out")
			}
		})
	}
}

// The host returns from a snapshot, with an empty stream and the clock of that time.
func TestAClockThatGoesBackMakesNoNewCommitADroppedOne(t *testing.T) {
	for name, c := range map[string]struct {
		drops bool
		back  time.Duration
	}{"both": {true, time.Hour}, "no drop": {false, time.Hour}, "a right clock": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--plc-unlimited=false")
			w.logged("first")
			w.relay.Do(t, "hosts", "ban", w.host.Name)
			w.host.awaitHangUp(t)
			w.account("spam").post(40)
			if c.drops {
				w.mustDrop("41")
			}
			w.relay.Do(t, "hosts", "unban", w.host.Name)
			w.known("next")
			time.Sleep(10 * time.Second)
			a := w.account("fresh")
			a.Now = func() time.Time { return time.Now().Add(-c.back) }
			w.host.change(func() { w.host.cut, w.host.log = w.host.dials, nil })
			a.post(10)
			if c.drops && c.back > 0 {
				testkit.OpenBug(t, "clock behind a drop", a.misses(10, harness.Commit))
				return
			}
			a.require(commits(10))
		})
	}
}
