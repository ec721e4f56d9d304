//go:build regress

package leader

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func (w *world) bothServe(one, other *node) error {
	time.Sleep(30 * time.Second)
	if one.Health(w.t.Context()) == nil && other.Health(w.t.Context()) == nil {
		return errors.New("both sides of a partition have a leader")
	}
	return nil
}

// An old disk that reaches no member and no bucket cannot be told from a power cut, so it leads.
func TestTheSecondFeedOfAnOldDiskSharesNoNewSeqAndEndsWhenItMeetsTheRelay(t *testing.T) {
	g := grow(t, false, 30*time.Second, allRoles, allRoles)
	g.cutFirstFrom(g.others...)
	g.start(g.first)
	g.awaitHealth(g.first)
	second, present := g.requireFlow(g.first), g.requireFlow(g.others[0])
	require.Equal(t, g.delivered, present[:len(g.delivered)])
	shared := 0
	for shared < len(second) && second[shared].Seq == present[shared].Seq {
		shared++
	}
	require.Equal(t, present[:shared], second[:shared])
	require.Greater(t, second[shared].Seq, present.Last().Seq)
	harness.Subscribe(t, g.first.URL, present.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
	harness.Subscribe(t, g.others[0].URL, second.Last().Seq).AwaitRefusal(t, "FutureCursor")
	g.mend()
	g.requireRejoin()
	g.requireOneFeed()
}
