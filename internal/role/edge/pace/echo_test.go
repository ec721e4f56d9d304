package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPongsShowHowLongWrittenEventsWait(t *testing.T) {
	var c Timing
	now := time.Unix(1e9, 0)
	after := func(ms int) time.Time { now = now.Add(time.Duration(ms) * time.Millisecond); return now }
	ping := func() byte {
		number, due := c.Sent(pingBytes, after(100))
		require.True(t, due)
		return number
	}
	delay := func() time.Duration {
		var all Census
		all.Count(&c, Progress{}, now)
		return all.readers[0].delay
	}
	first := ping()
	after(150)
	require.Zero(t, delay(), "it may never answer")
	c.Pong(first, now)
	require.Zero(t, delay(), "distance is no queue")

	for range 300 { // past the end of the numbers
		c.Pong(ping(), after(150))
	}
	ping()
	last := ping()
	c.Pong(last+1, after(900))
	require.Equal(t, 850*time.Millisecond, delay(), "that ping was never sent")
	c.Pong(last, now)
	require.Equal(t, 750*time.Millisecond, delay())
	after(200)
	require.Zero(t, delay())
}

func TestConsumersThatGetLittleOrDoNotAnswerAreSeldomPinged(t *testing.T) {
	for bytes, want := range map[int]int{100: 1, pingBytes: mostOpen} {
		var c Timing
		pings := 0
		for i := range int64(600) {
			if _, due := c.Sent(bytes, time.Unix(i, 0)); due {
				pings++
			}
		}
		require.Equal(t, want, pings)
	}
}
