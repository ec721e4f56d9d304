//go:build regress

package repair

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/sim/network/frame"
)

// refuseOldCursors lets so many events expire. A cursor before them gets one frame, and is hung up on.
func (w *world) refuseOldCursors(expired int, refusal []byte) {
	w.host.change(func() { w.host.log, w.host.expired = make([]logged, expired), expired })
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if cursor, err := strconv.Atoi(r.FormValue("cursor")); err != nil || cursor >= expired {
			w.host.honest(out, r)
		} else {
			hangUpAfter(refusal)(out, r)
		}
	})
}

func hangUpAfter(message []byte) http.HandlerFunc {
	return func(out http.ResponseWriter, r *http.Request) {
		if conn, _, _, err := ws.UpgradeHTTP(r, out); err == nil {
			defer conn.Close()
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(message))
		}
	}
}

func TestAHostThatRefusesCursorZeroIsReadFromItsOldestEvent(t *testing.T) {
	for name, c := range map[string]struct {
		refusal     []byte
		neverFuture bool
	}{
		"error":           {refusal: frame.Error("OutdatedCursor")},
		"notice":          {refusal: frame.Info("OutdatedCursor")},
		"no FutureCursor": {frame.Error("OutdatedCursor"), true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRelay(t)
			w.host.change(func() { w.host.neverFuture = c.neverFuture })
			w.refuseOldCursors(20, c.refusal)
			w.relay.Do(t, "hosts", "add", w.host.Name)
			time.Sleep(15 * time.Second)
			a := w.account("new")
			w.restart(func() { a.post(3) })
			time.Sleep(2 * time.Second)
			a.post(1)
			a.require(commits(4))
		})
	}
}

func TestASilentResetDuringARestartLosesNothing(t *testing.T) {
	for name, quiet := range map[string]time.Duration{"it writes at once": 0, "it writes later": time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.known("author")
			a.post(9)
			a.require(commits(10))
			w.relay.AwaitCursor(t, w.host.URL, 10)
			time.Sleep(time.Minute) // for the first sweep
			w.restart(func() { w.host.change(func() { w.host.neverFuture, w.host.log = true, nil }) })
			time.Sleep(quiet)
			a.post(3)
			a.require(commits(13))
		})
	}
}

// goBackPastTheCursor returns an account with four commits, of which two lie before the cursor in a new stream.
func (w *world) goBackPastTheCursor() account {
	a, other := w.known("author"), w.known("other")
	other.post(3)
	other.require(commits(4))
	w.host.change(func() { w.host.stalled, w.host.log = w.host.dials, w.host.log[:2] })
	a.post(2)
	w.host.stream(func(int64) []byte { return frame.Info("Erased") })
	a.post(1)
	w.host.change(func() { w.host.cut = w.host.stalled })
	return a
}

func TestAResetIsSeenThoughTheNewStreamHasNoEventAtTheCursor(t *testing.T) {
	newWorld(t).goBackPastTheCursor().require(commits(4))
}

func TestASearchForTheOldestCursorThatGetsNoAnswersEndsSoon(t *testing.T) {
	const expired = 30_000
	for name, future := range map[string]http.HandlerFunc{
		"400":     answer(http.StatusBadRequest, ""),
		"a close": hangUpAfter(frame.Error("InvalidRequest")),
		"silence": nil,
	} {
		t.Run(name, func(t *testing.T) {
			w := newRelay(t)
			w.refuseOldCursors(expired, frame.Error("OutdatedCursor"))
			var refusing http.HandlerFunc
			w.host.change(func() { w.host.neverFuture, refusing = true, w.host.replaced[".subscribeRepos"] })
			w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
				if cursor, _ := strconv.Atoi(r.FormValue("cursor")); cursor > expired+3 && future != nil {
					future(out, r)
				} else {
					refusing(out, r)
				}
			})
			w.relay.Do(t, "hosts", "add", w.host.Name)
			time.Sleep(15 * time.Second)
			a := w.account("new")
			a.post(3)
			a.requireWithin(2*time.Second, commits(3))
		})
	}
}
