//go:build regress

package repair

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	for name, heals := range map[string]bool{"for 80 s": true, "for good": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--sweep-interval", "0", "--plc-unlimited=false")
			a := w.account("new")
			frames := []func(int64) []byte{a.write().Frame}
			w.host.replace("getLatestCommit", answer(http.StatusOK, `{"cid":"`+a.Head.Commit.String()+`","rev":"`+a.Head.Rev.String()+`"}`))
			for range 300 {
				frames = append(frames, a.write().Frame)
			}
			if w.host.stream(frames...); !heals {
				testkit.OpenBug(t, "trailing head", a.misses(301, harness.Commit))
				return
			}
			time.Sleep(80 * time.Second)
			w.host.replace("getLatestCommit", nil)
			require.NoError(t, a.misses(301, harness.Commit))
		})
	}
}

func TestCallsThatDisagreeCostAMovedAccountNoCommit(t *testing.T) {
	for _, off := range []string{"getLatestCommit", "getRepoStatus"} {
		t.Run(off, func(t *testing.T) {
			f := newFollowed(t, "--plc-unlimited=false")
			f.relay.Do(t, "hosts", "add", f.other.Name)
			a := f.settled("a")
			had, old := len(f.feed.History().Of(a.DID, harness.Commit)), a.Head
			f.move(a, f.other)
			time.Sleep(4 * time.Second)
			for range 3 {
				var frames []func(int64) []byte
				for range 3 {
					commit := a.Post()
					f.other.calls.Omit(t, commit.Frame(1), a.Export(0))
					frames = append(frames, commit.Frame)
				}
				f.other.replace(off, answer(http.StatusOK, map[string]string{
					"getLatestCommit": `{"cid":"` + old.Commit.String() + `","rev":"` + old.Rev.String() + `"}`,
					"getRepoStatus":   `{"did":"` + a.DID + `","active":true,"rev":"` + (a.Head.Rev + 1<<20).String() + `"}`,
				}[off]))
				f.other.stream(frames...)
				time.Sleep(5 * time.Second)
			}
			f.other.replace("getLatestCommit", nil)
			require.NoError(t, a.misses(0, harness.Sync))
			require.Len(t, f.feed.History().Of(a.DID, harness.Commit), had+9)
		})
	}
}
