package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksOnATestsClockOweNothingToTheRealOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		time.Sleep(30 * time.Millisecond)
		Tick(t.Context(), time.Second)
		require.Equal(t, time.Second, time.Since(began))
		Lull(t.Context(), 220*time.Millisecond)
		require.Equal(t, 1200*time.Millisecond, time.Since(began))
	})
}
