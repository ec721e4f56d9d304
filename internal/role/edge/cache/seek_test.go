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

// The segment has the events 1 to 16 at the times 101 to 116, and lacks 17 to 20.
func TestSeekAroundTheEndOfASegment(t *testing.T) {
	row, file := oneSegment(t)
	row.FirstMicros, row.LastMicros, row.EndMicros = 101, 116, 118
	givenUp := row
	givenUp.Last, givenUp.EndMicros, givenUp.Lost = 20, 130, []model.SeqRange{{After: 16, Last: 20}}
	for name, c := range map[string]struct {
		row    model.Segment
		micros int64
		after  model.Seq
	}{
		"its last event may have a later op":     {row, 117, 15},
		"it is not read for a time after it":     {row, 118, 16},
		"the event before a loss is not skipped": {givenUp, 116, 15},
		"a loss before the time is not met":      {givenUp, 130, 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			cache := cacheOf(t, oneFile{file: file}, func(after model.Seq) *control.OrderReply {
				if after < c.row.Last {
					return &control.OrderReply{Segment: &c.row}
				}
				return &control.OrderReply{Records: []model.OrderRecord{{First: after + 1, Count: 1, Micros: 200 + after}}}
			})
			after, _, err := cache.Seek(t.Context(), control.Bounds{Head: 30}, c.micros)
			require.NoError(t, err)
			require.Equal(t, c.after, after, name)
		})
	}
}
