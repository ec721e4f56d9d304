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

func TestAnAccountThatWasUnknownBeyondTheBoundIsReadAgain(t *testing.T) {
	const unknown = triage.AsidePerHost
	for name, c := range map[string]struct {
		expires bool
		later   int
		story   string
	}{
		"it writes again":          {later: 1, story: commits(3)},
		"a sweep finds it":         {story: commits(2)},
		"its commits have expired": {expires: true, later: 1, story: commits(3)},
	} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, "--sweep-interval=3m")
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
			if c.expires {
				w.host.change(func() { w.host.expired = len(w.host.log) })
			}
			a.post(c.later)
			time.Sleep(5 * time.Minute)
			a.require(c.story)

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
