package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeflateIsOnOnlyWhileTheLinkNeedsIt(t *testing.T) {
	var d DeflateSwitch
	now, logTime := time.Unix(1e9, 0), time.Duration(0)
	after := func(seconds int, pace float64, link, reader bool) bool {
		for range seconds {
			now, logTime = now.Add(time.Second), logTime+time.Duration(pace*float64(time.Second))
			d.Observe(now, logTime, link, reader)
		}
		return d.On(now)
	}
	require.False(t, after(4, 0.1, true, false), "it is gathering speed")
	require.False(t, after(60, 3, true, false), "it catches up as it is")
	require.False(t, after(60, 0.5, false, true), "it reads slowly")
	require.True(t, after(5, 0.5, true, false))
	require.True(t, after(60, 2, true, false), "it has helped")
	require.False(t, after(600, 1, false, false))
	require.True(t, after(5, 0.5, true, false))
	require.False(t, after(1, 0.5, false, true), "the reader cannot inflate as fast")
	require.False(t, after(60, 0.5, true, false))
}
