//go:build regress

package repair

import (
	"net/http"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestAHeadThatTrailsCostsAnAccountWithNoRecordedPastNothing(t *testing.T) {
	for _, trail := range []time.Duration{5 * time.Second, 50 * time.Second} {
		t.Run(trail.String(), func(t *testing.T) {
			w := newWorld(t, "--sweep-interval", "0", "--plc-unlimited=false")
			a := w.known("trailing")
			time.Sleep(3 * time.Second)
			old := `{"cid":"` + a.Head.Commit.String() + `","rev":"` + a.Head.Rev.String() + `"}`
			w.host.replace("getLatestCommit", func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write([]byte(old)) })
			a.write()
			a.post(3)
			time.Sleep(trail)
			w.host.replace("getLatestCommit", nil)
			a.require("commit sync commit commit")
		})
	}
}

func TestAHeadThatTrailsDisownsNoFirstCommit(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "0", "--plc-unlimited=false")
	a := w.account("new")
	frames := []func(int64) []byte{a.write().Frame}
	w.host.replace("getLatestCommit", answer(http.StatusOK, `{"cid":"`+a.Head.Commit.String()+`","rev":"`+a.Head.Rev.String()+`"}`))
	for range 30 {
		frames = append(frames, a.write().Frame)
	}
	w.host.stream(frames...)
	testkit.OpenBug(t, "trailing head", a.misses(31, harness.Commit))
}
