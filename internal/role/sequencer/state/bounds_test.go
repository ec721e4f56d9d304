package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// unless returns an error that shows the feed, unless that is as it should be.
func unless(right bool, feed []string) error {
	if right {
		return nil
	}
	return fmt.Errorf("consumers got %q", feed)
}

func TestAParkedCommitThatNeitherSideHasKeptBecomesASync(t *testing.T) {
	r := newRig(t)
	claims := []model.Claim{r.commit(alice, 0, 1), r.status(alice, "deactivated")}
	for rev := range tid.TID(model.MaxParked + 1) {
		claims = append(claims, r.commit(alice, rev+1, rev+2))
	}
	r.stream(append(claims, r.status(alice, ""))...)
	for range 2 { // the host brings nothing again
		r.resync(r.get(alice), model.MaxParked+2)
	}
	feed := r.feed()
	require.Equal(t, head(model.MaxParked+2), r.get(alice).Head)
	require.Equal(t, "alice 2>3 as sync", feed[3])
	require.Len(t, feed, 3+model.MaxParked)
}
