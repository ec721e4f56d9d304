package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeapIsBelievedOnceItHasLastedAsLongAsItIsLarge(t *testing.T) {
	const year, step = 365 * 24 * time.Hour, time.Second
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, leap := range []time.Duration{year, -year, time.Minute, -time.Minute, time.Millisecond} {
		var s steady
		for at := time.Duration(0); at < 2*time.Hour; at += step {
			var wrong, want time.Duration
			if lasted := at - time.Hour + step; lasted > 0 {
				if wrong = leap; lasted >= leap.Abs() {
					want = leap
				}
			}
			require.Equal(t, want, s.read(start.Add(at+wrong), at).Sub(start.Add(at)), "a leap of %v, at %v", leap, at)
		}
	}
}

func TestAClockThatWasNeverSetIsSetAtOnce(t *testing.T) {
	var s steady
	s.read(time.Unix(5, 0), 0)
	set := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	require.Equal(t, set, s.read(set, time.Second))
}
