package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

// A change in the order of random draws can make a seed pass with its bug still there. Look for another seed then.
func openSeed(t *testing.T, id string, seed uint64, symptom string) {
	t.Parallel()
	_, err := simulate(seed, sabotage{}, output(t))
	if err != nil {
		require.ErrorContains(t, err, symptom)
	}
	testkit.OpenBug(t, id, err)
}

func TestAListedHeadGetsASyncAfterATombstoneIsUndone(t *testing.T) {
	openSeed(t, "U4", 4396, "incomplete: g at host1.test has no commit on the feed")
}

func TestEventsThatAHostLosesDuringACheckAreFound(t *testing.T) {
	openSeed(t, "U5", 9494, "incomplete: b at host2.test is at b 223 on the feed")
}
