package probe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARouteBetweenRegionsMaySoonBeLonger(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ first, then, want time.Duration }{
		{70 * ms, 220 * ms, 220 * ms}, {70 * ms, 600 * ms, 70 * ms}, {ms, 50 * ms, ms}, {140 * ms, 70 * ms, 70 * ms},
	} {
		var way distance
		now := time.Unix(1e6, 0)
		after := func(length, trip time.Duration) (best time.Duration) {
			for end := now.Add(length); now.Before(end); now = now.Add(linkInterval) {
				best = way.note(trip, now)
			}
			return best
		}
		require.Equal(t, c.first, after(time.Minute, c.first))
		require.Equal(t, c.want, after(2*routePeriod+time.Second, c.then))
		require.Equal(t, c.then, after(2*bestPeriod, c.then))
	}
}
