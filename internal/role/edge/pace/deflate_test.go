package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeflateIsOnOnlyWhileTheLinkNeedsIt(t *testing.T) {
	var d DeflateSwitch
	now := time.Unix(1e9, 0)
	after := func(wait time.Duration, link, reader bool) bool {
		now = now.Add(wait)
		d.Observe(now, link, reader)
		return d.On(now)
	}
	require.False(t, after(time.Second, true, false))
	require.False(t, after(time.Minute, true, false), "two hiccups")
	require.True(t, after(time.Second, true, false))
	require.True(t, after(time.Minute, false, false), "it has helped")
	require.False(t, after(time.Second, false, true), "the reader cannot inflate as fast")
	require.False(t, after(time.Second, true, false))
	require.True(t, after(time.Second, true, false))
	require.False(t, after(time.Hour, false, false))
}
