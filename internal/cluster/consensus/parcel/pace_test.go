package parcel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATransferTakesHalfOfALinkInShortBursts(t *testing.T) {
	const gigabit = 125e6
	for _, link := range []struct {
		rate      float64
		roundTrip time.Duration
		want      float64
	}{
		{gigabit, time.Millisecond, gigabit / 2},
		{25 * gigabit, time.Millisecond, TopRate},
		{10 * gigabit, 70 * time.Millisecond, 110e6},
	} {
		var pace Pace
		var bytes int64
		var took time.Duration
		for bytes < 10<<30 {
			burst := pace.Burst()
			busy := time.Duration(float64(burst) / link.rate * float64(time.Second))
			require.Less(t, busy, 11*time.Millisecond)
			bytes, took = bytes+burst, took+link.roundTrip+busy+pace.Rest(burst, link.roundTrip, busy)
		}
		require.InEpsilon(t, link.want, float64(bytes)/took.Seconds(), 0.03)
	}
}
