package accounts

import (
	"io"
	"testing"

	"driftwood.example/driftwood/test/testkit"
)

// A change to the simulation can reshuffle this seed, so that it passes is not yet a fix.
func TestTheSeedThatStillFails(t *testing.T) {
	_, err := simulate(12007064, sabotage{}, io.Discard)
	testkit.OpenBug(t, "AC4", err)
}
