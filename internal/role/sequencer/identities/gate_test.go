package identities

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

// G37.
func TestALeaderTakesOverFromOneThatGaveNoTime(t *testing.T) {
	now, flowing := time.Now(), control.HeartbeatReply{Unfollowed: true, DirectoryProblem: "it hangs"}
	require.True(t, takesOver(flowing, now.Add(-time.Second), now))
	require.False(t, takesOver(flowing, now.Add(-time.Hour), now))
	require.False(t, takesOver(control.HeartbeatReply{}, time.Time{}, now), "it has heard no leader")
}
