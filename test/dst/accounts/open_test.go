package accounts

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

// In each seed a #sync stands in for a valid commit, after moves in a row or overlapping faults. A change to the simulation can reshuffle them.
func TestACommitOutlastsOverlappingFaults(t *testing.T) {
	t.Parallel()
	var lost error
	for _, seed := range []uint64{3870, 16949, 32002656, 33007478} {
		_, err := simulate(seed, sabotage{}, io.Discard)
		if err != nil {
			require.ErrorContains(t, err, "lost: ")
		}
		lost = errors.Join(lost, err)
	}
	testkit.OpenBug(t, "needless sync", lost)
}
