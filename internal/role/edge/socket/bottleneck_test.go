package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatLimitsAConnection(t *testing.T) {
	const far, s = 150 * time.Millisecond, time.Second
	before := usage{busy: 100 * s, sendLimited: 90 * s}
	for want, after := range map[Bottleneck]usage{
		Network:       {busy: 110 * s, sendLimited: 91 * s, roundTrip: far, unsent: 200 << 10},
		None:          {busy: 110 * s, sendLimited: 91 * s, roundTrip: far},
		SendBuffer:    {busy: 110 * s, sendLimited: 98 * s, roundTrip: far},
		ReceiveBuffer: {busy: 110 * s, sendLimited: 90 * s, windowLimited: 8 * s, roundTrip: far, window: 3 << 20},
		Reader:        {busy: 110 * s, sendLimited: 90 * s, windowLimited: 8 * s, roundTrip: far},
	} {
		require.Equal(t, want, judge(before, after))
	}
}
