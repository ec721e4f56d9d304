package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// unless returns an error that shows the feed, unless that is as it should be.
func unless(right bool, feed []string) error {
	if right {
		return nil
	}
	return fmt.Errorf("consumers got %q", feed)
}

func TestAStrangerWhoCopiesARevCausesNoSync(t *testing.T) {
	r, since := newRig(t), tid.TID(start.UnixMicro())<<10
	forged := from(hostB, r.claim(model.ClaimRefusal, alice))
	forged.Head.Rev = since
	r.submit(r.commit(alice, since, since+1), forged)
	next := r.commit(alice, since+1, since+2)
	r.submit(next)
	feed := r.feed()
	testkit.OpenBug(t, "H4", unless(slices.Contains(feed, label(next)), feed))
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
