package control

import (
	"testing"

	"github.com/stretchr/testify/require"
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
