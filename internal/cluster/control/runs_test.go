package control

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

// G11.
func TestARunIsReplacedOnlyFromAnotherAddress(t *testing.T) {
	var runs Runs
	for i, step := range []struct {
		run        uint64
		addr, want string
	}{
		{1, "a", ""}, {2, "a", ""}, {1, "a", ""}, {2, "a", ""}, // a restart, and a message that was delayed
		{3, "b", ""}, {2, "a", "b"}, {3, "b", ""},
		{4, "a", ""}, {3, "b", "a"}, // it moves back
		{0, "b", ""}, {0, "c", ""}, {0, "b", ""},
	} {
		require.Equal(t, step.want, runs.Hear(7, step.run, step.addr), "step %d", i)
	}
}

func TestOfTwoRunsThatShareAnAddressOneIsReplaced(t *testing.T) {
	var runs Runs
	both := errors.New("both are heard")
	for range 100 { // more than a delay explains
		if runs.Hear(7, 1, "a") != "" || runs.Hear(7, 2, "a") != "" {
			both = nil
		}
	}
	testkit.OpenBug(t, "G11", both)
}

func TestAPeerThatHasRestartedHearsNoReplacedRun(t *testing.T) {
	const earlier, later = 1, 2
	var runs Runs // all that a peer has after its restart
	require.Empty(t, runs.Hear(7, later, "b"))
	var heard error
	if runs.Hear(7, earlier, "a") == "" {
		heard = errors.New("the earlier run is taken for the later")
	}
	testkit.OpenBug(t, "G11", heard)
}
