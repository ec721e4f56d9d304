package stream

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestAResetIsSeenAtAQuietHostThatReplaysFromTheCursor(t *testing.T) {
	// The event at cursor 10 had expired, and a new stream has passed it.
	unseen := func(first int64) bool {
		tracker, now := NewTracker(model.StreamPosition{Cursor: 10, Digest: ExpiredDigest}, start), start.Add(time.Hour)
		require.EqualValues(t, 10, tracker.Dial())
		tracker.Opened(time.Hour, now)
		for seq := first; seq <= 11; seq++ {
			if tracker.MayBeReplaced(fresh(seq)) || tracker.Frame(fresh(seq), now) == Redial {
				return false
			}
		}
		return tracker.Position().Epoch == 0
	}
	require.False(t, unseen(11), "a host that replays after the cursor")
	var skipped error
	if unseen(10) {
		skipped = errors.New("the new stream is joined at the old cursor, and its first events are skipped")
	}
	testkit.OpenBug(t, "Y23", skipped)
}
