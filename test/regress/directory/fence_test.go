//go:build regress

package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The harness lifts the limit on polls, which a relay has by default.
func TestWithinThePublicLimitAnOldHostIsRefusedAtEveryMomentBetweenPolls(t *testing.T) {
	w := newWorld(t, 1)
	n := w.nodes[0]
	n.Stop(t)
	n.Start(t, "--plc-unlimited=false")
	harness.AwaitHealth(t, n)
	began, polls := time.Now(), w.polls.Load()
	for i := range 10 {
		a := atptest.NewAccount(fmt.Sprint("moves", i))
		w.publish(a, w.home)
		first := w.post(a, w.home)
		w.requireCommits(a.DID, first)
		time.Sleep(time.Duration(i) * 90 * time.Millisecond)
		w.publish(a, w.other)
		n.AwaitCursor(t, w.home.URL, w.post(a.Fork(), w.home).Seq)
		w.requireCommits(a.DID, first, w.post(a, w.other))
	}
	require.Less(t, float64(w.polls.Load()-polls), 60+1.45*time.Since(began).Seconds())
}
