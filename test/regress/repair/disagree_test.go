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
				f.other.replace("getRepo", answer(http.StatusOK, string(fork.Export(0))))
			}
			time.Sleep(2 * time.Second)
			f.move(a, f.other)
			time.Sleep(3 * time.Second)
			f.other.stream(stray.Frame)
			time.Sleep(15 * time.Second)
			f.other.replace("getRepoStatus", nil)
			f.other.replace("getRepo", nil)
			time.Sleep(30 * time.Second)
			for _, e := range f.feed.History().Of(a.DID, harness.Commit) {
				require.NotEqual(t, fork.Head.Rev.String(), e.Rev, "the stray went out")
			}
		})
	}
}

// The host returns with an empty stream, and a clock that is behind.
func TestAClockThatGoesBackMakesNoNewCommitADroppedOne(t *testing.T) {
	drop := func(w *world, through string) {
		w.mustDrop(through)
		w.relay.Do(w.t, "hosts", "unban", w.host.Name)
	}
	for name, c := range map[string]struct {
		before int // events that are read
		ban    string
		lift   func(w *world, through string)
		back   time.Duration
	}{
		"both":                    {1, "ban", drop, time.Hour},
		"by a minute":             {1, "ban", drop, time.Minute},
		"after a longer past":     {5, "ban", drop, time.Hour},
		"after a takedown":        {5, "takedown", func(w *world, _ string) { w.relay.Do(w.t, "hosts", "restore", w.host.Name) }, time.Hour},
		"with no drop":            {1, "ban", func(w *world, _ string) { w.relay.Do(w.t, "hosts", "unban", w.host.Name) }, time.Hour},
		"with a clock that keeps": {1, "ban", drop, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--plc-unlimited=false")
			first := w.logged("first")
			first.post(c.before - 1)
			first.require(commits(c.before))
			if c.ban == "takedown" {
				w.relay.Do(t, "hosts", c.ban, w.host.Name, "--yes")
			} else {
				w.relay.Do(t, "hosts", c.ban, w.host.Name)
			}
			w.host.awaitHangUp(t)
			w.account("spam").post(400)
			c.lift(w, fmt.Sprint(c.before+400))
			w.known("next")
			time.Sleep(10 * time.Second)
			a := w.account("fresh")
			a.Now = func() time.Time { return time.Now().Add(-c.back) }
			w.host.change(func() { w.host.cut, w.host.log = w.host.dials, nil })
			a.post(100)
			a.require(commits(100))
		})
	}
}

func TestTwoDroppedBacklogsBothStayOutWhenTheirHostGoesBack(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--plc-unlimited=false")
	w.known("first")
	for i, through := range []string{"21", "42"} {
		w.banSpam(20)
		w.mustDrop(through)
		w.relay.Do(t, "hosts", "unban", w.host.Name)
		w.known(fmt.Sprint("after", i))
	}
	w.host.change(func() { w.host.cut, w.host.log = w.host.dials, w.host.log[:35] })
	w.known("later")
	require.NoError(t, w.account("spam").misses(0, harness.Identity))
}

// The host returns from a snapshot that it took during the backlog, with the clock of that time.
func TestAHostThatGoesBackIntoItsBacklogWithItsClockLosesNoNewCommit(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--plc-unlimited=false")
	w.logged("first")
	w.banSpam(20)
	snapshot := time.Now()
	time.Sleep(time.Minute)
	w.account("more spam").post(20)
	w.mustDrop("41")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("next")
	a, back := w.account("fresh"), time.Since(snapshot)
	a.Now = func() time.Time { return time.Now().Add(-back) }
	w.host.change(func() { w.host.cut, w.host.log = w.host.dials, w.host.log[:21] })
	a.post(10)
	testkit.OpenBug(t, "clock behind a drop", a.misses(10, harness.Commit))
}
