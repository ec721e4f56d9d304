package accounts

import (
	"io"
	"testing"

	"driftwood.example/driftwood/test/testkit"
)

// A change to the simulation can reshuffle these seeds, so one that passes is not yet a fix.
func TestTheSeedsThatStillFail(t *testing.T) {
	for id, seed := range map[string]uint64{"AC2": 7002873} {
		_, err := simulate(seed, sabotage{}, io.Discard)
		testkit.OpenBug(t, id, err)
	}
}
