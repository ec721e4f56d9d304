package triage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/sig/lanes"
)

// groupsOf sends commits of which one in so many is on P-256, and returns the groups that they are verified in.
func groupsOf(t *testing.T, commits, oneIn int) (groups [][]*Item) {
	w := newWorld()
	h := w.host("host")
	keys := []sig.Key{key1, {2, 1}}
	for i, key := range keys {
		w.know(fmt.Sprint(i), h, key)
		h.commit(fmt.Sprint(i), key)
	}
	w.settle()
	for i := range commits {
		if i%oneIn == 0 {
			h.commit("1", keys[1])
		} else {
			h.commit("0", keys[0])
		}
	}
	seen := map[*Item]bool{}
	for group := w.core.NextChecks(1); group != nil; group = w.core.NextChecks(1) {
		groups = append(groups, group)
		for _, it := range group {
			require.False(t, seen[it])
			seen[it] = true
		}
	}
	require.Len(t, seen, commits)
	return groups
}

func onP256(group []*Item) (count int) {
	for _, it := range group {
		if it.key.IsP256() {
			count++
		}
	}
	return count
}

func TestABacklogFillsTheLanesOfBothCurves(t *testing.T) {
	for _, oneIn := range []int{1, 3, 50} {
		groups := groupsOf(t, 1003, oneIn)
		for _, group := range groups[:len(groups)-1] {
			require.Zero(t, len(group)%lanes.Width)
			require.Zero(t, onP256(group)%lanes.Width)
		}
	}
}

func TestARareSignatureWaitsBriefly(t *testing.T) {
	const commits = 3 * maxPassed
	require.Equal(t, 1, onP256(groupsOf(t, commits, commits)[maxPassed/groupItems]))
}
