package founding

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Every mix of three nodes, of which the first two may differ in how far they have come.
func TestAtMostOneFoundsAndOnlyOnceNoOtherHasAState(t *testing.T) {
	const kinds = int(Current) + 1
	for mix := range kinds * kinds * kinds * 2 {
		var nodes []Peer
		for i, kind := range []int{mix % kinds, mix / kinds % kinds, mix / kinds / kinds % kinds} {
			nodes = append(nodes, Peer{ID: model.NodeID(i + 1), Addr: fmt.Sprint("node", i), Holding: Holding{Kind: Kind(kind)}})
		}
		nodes[0].Entries = uint64(mix / kinds / kinds / kinds)
		restored, yielding := 0, 0
		for _, self := range nodes {
			others := model.Without(nodes, self)
			step, reason := Decide(self, others)
			has := func(p Peer) bool { return p.Kind != Nothing && p.Kind != Unusable }
			require.Equal(t, self.Kind == Restored && model.Count(others, has) == 0, step == Found, "%v among %v", self, others)
			require.Equal(t, step == Start || step == Found, reason.For == "")
			if self.Kind == Outdated {
				require.Equal(t, others[0].Kind == Current || others[1].Kind == Current, step == Start)
			}
			if self.Kind == Restored {
				restored++
			}
			if step == Yield {
				yielding++
				require.Zero(t, self.Entries, "the newest state yields")
			}
		}
		require.True(t, yielding == 0 || yielding == restored-1, "%d of %v yield", yielding, nodes)
	}
}
