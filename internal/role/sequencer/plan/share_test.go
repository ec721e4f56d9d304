package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestCrowdedEdgesShareOnlyWithQuickerOnes(t *testing.T) {
	crowded := control.Audience{Weight: 200, Worst: time.Second}
	quick, late := control.Audience{Weight: 100, Least: 100 * time.Millisecond}, control.Audience{Weight: 20, Delay: 900 * time.Millisecond}
	for want, edges := range map[int][]control.Audience{
		0: {crowded}, 100: {crowded, {}}, 150: {crowded, quick, late}, 200: {crowded, crowded, late}, 20: {late, late},
	} {
		require.Equal(t, want, evenShare(edges))
	}
}
