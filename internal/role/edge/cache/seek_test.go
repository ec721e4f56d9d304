package cache

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestSeekDoesNotSearchInsideJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seqs := []model.Seq{1, 2, 3, 3e13, 3e13 + 1, 4e13, 4e13 + 1} // each is dated by its place, from 100
		bounds := control.Bounds{Head: seqs[6], Jumps: []model.Jump{{After: 3, Next: seqs[3]}, {After: seqs[4], Next: seqs[5]}}}
		calls := 0
		c := cacheOf(t, oneFile{}, func(after model.Seq) *control.OrderReply {
			calls++
			place := 0
			for seqs[place] <= after {
				place++
			}
			return &control.OrderReply{Bounds: bounds, Records: []model.OrderRecord{{First: seqs[place], Count: 1, Micros: int64(100 + place)}}}
		})
		for place, seq := range seqs {
			calls = 0
			after, _, err := c.Seek(t.Context(), bounds, int64(100+place))
			require.NoError(t, err)
			require.Equal(t, seq-1, after)
			require.LessOrEqual(t, calls, 5)
		}
	})
}
