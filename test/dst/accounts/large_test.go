package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithLargeCommits(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		_, err := play(seed, sabotage{}, output(t), func(w *world) {
			w.largeCommits = true
			w.meetFaults()
		})
		require.NoError(t, err)
	})
}
