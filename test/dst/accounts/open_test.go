package accounts

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

// In each seed a #sync stands in for a commit that was on its way. A change to the simulation can reshuffle them.
func TestACommitOutlastsATombstoneThatIsUndone(t *testing.T) {
	t.Parallel()
	var lost error
	for _, seed := range []uint64{736, 7594, 7834, 10810, 10887} {
		_, err := simulate(seed, sabotage{}, io.Discard)
		if err != nil {
			require.ErrorContains(t, err, "lost: ")
		}
		lost = errors.Join(lost, err)
	}
	testkit.OpenBug(t, "needless sync", lost)
}
