//go:build regress

package repair

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/test/harness"
)

// flood returns an account that has written 20 commits during a ban of its host, whose newest seq is then 21.
func (w *world) flood() account {
	flood := w.known("flood")
	w.relay.Do(w.t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(w.t)
	flood.Now = func() time.Time { return time.Now().Add(time.Minute) }
	flood.post(20)
	return flood
}

func (w *world) drop(flags ...string) (string, error) {
	return w.relay.Try(w.t, append([]string{"hosts", "drop-backlog", w.host.Name, "--yes"}, flags...)...)
}

func (w *world) mustDrop(through string, flags ...string) {
	said, err := w.drop(flags...)
	require.NoError(w.t, err, said)
	require.Contains(w.t, said, "through seq "+through+"\n")
}

func TestAPauseInAReplayRelaysNoDroppedBacklog(t *testing.T) {
	w := newWorld(t)
	flood := w.flood()
	w.host.change(func() { w.host.pausesAt = 10 })
	said, err := w.drop()
	require.Error(t, err)
	require.Contains(t, said, "nothing was changed")
	w.host.change(func() { w.host.pausesAt = 0 })
	w.mustDrop("21")
	w.host.change(func() { w.host.pausesAt = 10 })
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	time.Sleep(25 * time.Second)
	w.host.change(func() { w.host.pausesAt = 0 })
	w.known("later")
	flood.require("commit sync")
}

func TestAHostThatDoesNotShowItsEndKeepsItsBacklog(t *testing.T) {
	w := newWorld(t)
	w.host.change(func() { w.host.neverFuture = true })
	flood := w.flood()
	said, err := w.drop()
	require.Error(t, err)
	require.Contains(t, said, "--through 21 --yes")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	flood.require(commits(21))
}

func TestAnOperatorMayNameTheEndOfABacklog(t *testing.T) {
	w := newWorld(t)
	flood := w.flood()
	for through, why := range map[string]string{"22": "has no seq 22 yet", "0": "through seq 1 already", "-1": "a whole number"} {
		said, err := w.drop("--through=" + through)
		require.Error(t, err)
		require.Contains(t, said, why)
	}
	w.mustDrop("21", "--through=21")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("later")
	flood.require("commit sync")
}

func TestWhatAHostSentDuringItsTakedownIsDroppedAndNothingLater(t *testing.T) {
	for _, lift := range []string{"restore", "unban"} {
		t.Run(lift, func(t *testing.T) {
			w := newWorld(t)
			w.known("first")
			w.relay.Do(t, "hosts", "takedown", w.host.Name, "--yes")
			w.host.awaitHangUp(t)
			spam, later := w.account("spam"), w.account("later")
			spam.post(20)

			w.host.replace("subscribeRepos", func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusBadGateway) })
			said, err := w.relay.Try(t, "hosts", lift, w.host.Name)
			require.Error(t, err)
			require.Contains(t, said, "502")
			require.Contains(t, w.relay.Do(t, "hosts", "list"), "banned")

			w.host.replace("subscribeRepos", nil)
			require.Contains(t, w.relay.Do(t, "hosts", lift, w.host.Name), "through seq 21")
			later.Now = func() time.Time { return time.Now().Add(-time.Hour) }
			w.restart(func() { later.post(3) })
			later.require(commits(3))
			require.Empty(t, w.feed.History().Of(spam.DID, "#commit"))
		})
	}
}

func oneAtATime(subscribe http.HandlerFunc) http.HandlerFunc {
	var open atomic.Int32
	return func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) > 1 {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		subscribe(out, r)
	}
}

func newRelayWithOneSubscription(t *testing.T, flags ...string) *world {
	w := newRelay(t, flags...)
	w.host.replace("subscribeRepos", oneAtATime(w.host.honest))
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	return w
}

func TestADroppedBacklogDoesNotCountAgainstTheRate(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	flood, a := w.known("flood"), w.known("quiet")
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(t)
	flood.post(300)
	w.relay.Do(t, "hosts", "limit", w.host.Name, "--rate", "1")
	w.mustDrop("302")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.restart(func() { a.post(1) })
	a.require(commits(2))
}

func TestAHostThatTakesOneSubscriptionLosesNothingNewAfterADrop(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	a := w.known("quiet")
	w.relay.AwaitCursor(t, w.host.URL, 1)
	said, err := w.drop()
	require.Error(t, err)
	require.Contains(t, said, "--through 1 --yes")
	w.mustDrop("1", "--through=1")
	w.restart(func() { a.post(3) })
	a.require(commits(4))
}

func TestAHostThatReplaysNothingLosesNoLiveCommitAfterADrop(t *testing.T) {
	w := newRelay(t)
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = ""
		w.host.honest(out, r)
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	w.host.awaitDials(t, 1)
	a := w.known("quiet")
	w.mustDrop("1", "--through=1")
	var dials int
	w.restart(func() { w.host.change(func() { dials = w.host.dials }) })
	w.host.awaitDials(t, dials+1)
	a.post(3)
	a.require(commits(4))

	w.host.change(func() { w.host.cut, dials = w.host.dials, w.host.dials }) // the host restarts
	w.host.awaitDials(t, dials+1)
	a.post(1)
	a.require(commits(5))
}

// Each question takes a second, so a search among its seqs does not end within the command.
func TestTheBacklogOfASlowBusyHostIsDropped(t *testing.T) {
	const oldest, newest = 1_000_000_000, 1_050_000_000
	w := newRelay(t)
	flood := w.account("flood")
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Second)
		conn, _, _, err := ws.UpgradeHTTP(r, out)
		if err != nil {
			return
		}
		defer conn.Close()
		seq, err := strconv.ParseInt(cmp.Or(r.FormValue("cursor"), strconv.Itoa(newest)), 10, 64)
		if seq > newest+1 {
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(frame.Error("FutureCursor")))
			return
		}
		for seq = max(seq, oldest); err == nil; time.Sleep(50 * time.Millisecond) {
			seq++
			err = ws.WriteFrame(conn, ws.NewBinaryFrame(flood.AccountFrame(seq, true, "")))
		}
	})
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	w.mustDrop(strconv.Itoa(newest + 1))
}

// The host erases the flood's last event, and so does not repeat it.
func TestARevFromTheFutureBringsNoDroppedBacklogBack(t *testing.T) {
	t.Run("an end that was found", func(t *testing.T) { dropWithARevFromTheFuture(t, false) })
	t.Run("an end that was given", func(t *testing.T) { dropWithARevFromTheFuture(t, true) })
}

func dropWithARevFromTheFuture(t *testing.T, givesEnd bool) {
	w := newWorld(t, "--sweep-interval", "0")
	w.known("first")
	w.relay.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	w.host.awaitHangUp(t)
	spam, odd := w.account("spam"), w.account("odd")
	odd.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
	odd.post(1)
	for range 20 {
		w.host.stream(spam.Post().Frame)
	}
	w.mustDrop("22")
	if givesEnd { // so that the restore looks for no later one
		w.mustDrop("22", "--through=22")
	}
	var dials int
	w.host.change(func() { w.host.log[21].frame, dials = event.InfoFrame("Erased", ""), w.host.dials })
	w.relay.Do(t, "hosts", "restore", w.host.Name)
	w.host.awaitDials(t, dials+2)
	time.Sleep(3 * model.StreamLag) // the second connection is read for less
	w.known("later")
	require.Empty(t, w.feed.History().Of(spam.DID))
}

func TestAHostThatIgnoresItsCursorKeepsItsBacklog(t *testing.T) {
	w := newWorld(t)
	flood := w.flood()
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("cursor") {
			r.URL.RawQuery = "cursor=0"
		}
		w.host.honest(out, r)
	})
	said, err := w.drop("--through=21")
	require.Error(t, err)
	require.Contains(t, said, "answers cursor 21 with seq 1")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	flood.require(commits(21))
}

// The error names the command that lets the restore go on.
func TestAHostThatDoesNotShowItsEndCanBeRestored(t *testing.T) {
	for name, c := range map[string]struct {
		subscribe http.HandlerFunc
		through   string
	}{
		"quiet":   {through: "4"},
		"offline": {func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusBadGateway) }, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.known("first")
			w.relay.Do(t, "hosts", "takedown", w.host.Name, "--yes")
			w.host.awaitHangUp(t)
			spam := w.account("spam")
			spam.post(3)
			w.host.change(func() { w.host.neverFuture = true })
			w.host.replace("subscribeRepos", c.subscribe)
			said, err := w.relay.Try(t, "hosts", "restore", w.host.Name)
			require.Error(t, err)
			require.Contains(t, said, "`driftwood hosts drop-backlog "+w.host.Name+" --through "+c.through+" --yes`")
			w.mustDrop(c.through, "--through", c.through)
			require.Contains(t, w.relay.Do(t, "hosts", "restore", w.host.Name), "1 of its accounts")
			w.host.replace("subscribeRepos", nil)
			a.require("commit inactive:takendown active")
			a.post(1)
			a.require("commit inactive:takendown active commit")
			require.Equal(t, c.subscribe != nil, len(w.feed.History().Of(spam.DID, harness.Commit)) == 3)
		})
	}
}

func TestAHostThatGoesBackToWithinADroppedBacklogBringsNoneOfItBack(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--sweep-interval", "0")
	w.known("first")
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(t)
	spam := w.account("spam")
	for range 20 {
		w.host.stream(func(seq int64) []byte { return spam.IdentityFrame(seq, fmt.Sprint("spam", seq, ".test")) })
	}
	w.mustDrop("21")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("lost")
	require.Empty(t, w.feed.History().Of(spam.DID))
	w.host.change(func() { w.host.cut, w.host.log = w.host.dials, w.host.log[:15] })
	w.known("later")
	require.NoError(t, spam.misses(0, harness.Identity))
}
