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

// afterRefusedFirstCommits has an account write twice, and change its identity while those commits wait for the directory.
// It writes again after a pause. The test is given what consumers have 80 s after that commit.
func afterRefusedFirstCommits(t *testing.T, pause time.Duration, test func(*testing.T, harness.History)) {
	for _, change := range []string{"a move", "a new key", "both"} {
		for _, audits := range []bool{false, true} {
			for _, age := range []time.Duration{0, 100 * 24 * time.Hour} {
				t.Run(fmt.Sprintf("%s, audit logs: %v, revs %v old", change, audits, age), func(t *testing.T) {
					a := atptest.NewAccount("new")
					a.Now = func() time.Time { return time.Now().Add(-age) }
					w := newWorld(t, 1, a)
					w.noAudits.Store(!audits)
					feed := harness.Follow(t, w.nodes[0].URL, 0)
					time.Sleep(10 * time.Second)
					w.down.Store(true)
					w.post(a, w.home)
					w.post(a, w.home)
					time.Sleep(2500 * time.Millisecond)
					to := w.other
					if change == "a new key" {
						to = w.home
					}
					if change != "a move" {
						a.RotateKey()
					}
					w.publish(a, to)
					w.down.Store(false)
					time.Sleep(pause)
					feed.AwaitHead(t, a.DID, w.post(a, to).Head.CID)
					time.Sleep(80 * time.Second)
					test(t, feed.History().Of(a.DID, harness.Commit, harness.Sync))
				})
			}
		}
	}
}

func TestAChainThatBeginsAfterARefusedCommitBeginsWithASync(t *testing.T) {
	afterRefusedFirstCommits(t, 5*time.Second, func(t *testing.T, got harness.History) {
		require.Len(t, got, 1)
		require.Equal(t, harness.Sync, got[0].Type)
	})
}

// The new host's lookup can be answered before the old one's.
func TestASyncFollowsAChainThatBeginsJustBeforeTheRefusal(t *testing.T) {
	afterRefusedFirstCommits(t, 0, func(t *testing.T, got harness.History) {
		require.Equal(t, harness.Sync, got.Last().Type)
	})
}
