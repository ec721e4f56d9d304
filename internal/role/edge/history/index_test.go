package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/edge/assemble"
)

func (x *index) spans() (spans [][2]int64) {
	for _, p := range x.pieces {
		spans = append(spans, [2]int64{p.plan.After, p.plan.Last})
	}
	return spans
}

func TestPiecesNeverOverlap(t *testing.T) {
	var x index
	x.insert([]assemble.Plan{{After: 25, Last: 40}}, time.Time{})
	x.insert([]assemble.Plan{{After: 10, Last: 20}, {After: 20, Last: 30}, {After: 30, Last: 50}}, time.Time{})
	x.insert([]assemble.Plan{{After: 12, Last: 60}}, time.Time{})
	require.Equal(t, [][2]int64{{10, 20}, {20, 25}, {25, 40}}, x.spans())
	require.Nil(t, x.find(9))
	require.Same(t, x.pieces[1], x.find(20))
	require.Nil(t, x.find(40))
}

func TestSpentPiecesGoBeforeWantedOnes(t *testing.T) {
	var x index
	start := time.Unix(1000, 0)
	x.insert([]assemble.Plan{{After: 0, Last: 1}, {After: 1, Last: 2}, {After: 2, Last: 3}}, start)
	for _, p := range x.pieces {
		x.grow(p, 1e6)
	}
	x.use(x.find(2), &x.spent, start.Add(time.Minute))
	x.use(x.find(0), &x.wanted, start.Add(time.Minute))
	x.shrink(2.5e6, time.Time{})
	require.Equal(t, [][2]int64{{0, 1}, {1, 2}}, x.spans())
	x.shrink(2.5e6, start.Add(time.Second))
	require.Equal(t, [][2]int64{{0, 1}}, x.spans())
	x.shrink(0, time.Time{})
	require.Zero(t, x.size)
}
