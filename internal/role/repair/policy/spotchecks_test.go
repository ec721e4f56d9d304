package policy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeHostIsSampledUntilItsListIsWrong(t *testing.T) {
	var checks SpotChecks
	asked := func(accounts int) (count int) {
		for range accounts {
			if checks.Next() {
				count++
			}
		}
		return count
	}
	require.Equal(t, 100, asked(100))
	require.Equal(t, 50, asked(1000))
	checks.Contradicted()
	require.Equal(t, 1000, asked(1000))
}
