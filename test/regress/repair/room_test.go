//go:build regress

package repair

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
)

// The commits do not fit on the disk together, so they cannot all wait for a head.
func TestAnAccountWithNoRecordedPastLosesNoParkedCommitWhileRoomIsShort(t *testing.T) {
	w := newWorld(t, "--max-disk", "40MB", "--retention", "20s", "--rewrite-after", "2s", "--plc-unlimited=false")
	a := w.known("inactive")
	time.Sleep(2 * time.Second)
	a.sendStatus("deactivated")
	for i := range 200 {
		commit := a.Commit(atptest.Write{Path: "app.bsky.feed.post/large", Record: atptest.Record(fmt.Sprint(i, strings.Repeat("x", 200<<10)))})
		w.host.calls.Omit(t, commit.Frame(1), a.Export(0))
		w.host.stream(commit.Frame)
		time.Sleep(time.Second / 4)
	}
	time.Sleep(10 * time.Second)
	a.sendStatus("")
	time.Sleep(time.Minute)
	a.require("commit inactive:deactivated active" + commits(200))
}
