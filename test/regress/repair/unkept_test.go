//go:build regress

package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnAccountThatWasUnknownBeyondTheBoundBeginsWithASync(t *testing.T) {
	for unknown, story := range map[int]string{0: commits(3), triage.AsidePerHost: "sync"} {
		t.Run(fmt.Sprint(unknown, " others"), func(t *testing.T) {
			w := newWorld(t)
			w.known("mark")
			for i := range unknown {
				w.host.stream(atptest.NewAccount(fmt.Sprint("unknown", i)).Post().Frame)
			}
			counts := atptest.NewAccount("counts")
			counts.Now = func() time.Time { return time.Unix(1, 0) }
			time.Sleep(time.Second)
			w.host.stream(counts.Post().Frame)
			time.Sleep(time.Minute)
			a := account{atptest.NewAccount("late"), w}
			a.post(2)
			time.Sleep(time.Minute)
			w.directory.Publish(a.DID, a.Document(w.host.URL))
			time.Sleep(10 * time.Second)
			a.post(1)
			a.require(story)

			earlier := w.account("wrote before the flood")
			earlier.Now = func() time.Time { return time.Now().Add(-time.Hour) }
			earlier.write()
			earlier.Now = time.Now
			earlier.post(1)
			earlier.require("commit")
		})
	}
}

func TestASweepFindsAMovedAccountWhoseCommitCouldNotBeSetAside(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--sweep-interval=20m")
	w.known("mark")
	former := harness.NewHost(t)
	require.NoError(t, w.relay.RequestCrawl(t.Context(), former.Name))
	for i := range triage.AsidePerHost {
		former.Send(t, atptest.NewAccount(fmt.Sprint("unknown", i)).Post().Frame(int64(i+1)), nil)
	}
	time.Sleep(5 * time.Minute)
	a := w.account("moved")
	former.Send(t, a.write().Frame(triage.AsidePerHost+1), nil)
	time.Sleep(22 * time.Minute)
	a.require("sync")
}
