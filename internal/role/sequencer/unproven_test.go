package sequencer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

func TestAFloodOfLeadsIsBoundedAndDelaysNoOtherSender(t *testing.T) {
	var l leads
	for i := range 2 * leadsPerSender {
		l.add(1, fmt.Sprint(i))
	}
	l.add(2, "moved")
	require.Equal(t, leadsPerSender+1, l.count)
	now := time.Unix(1, 0)
	flood, did := l.take(now)
	l.end(flood, did, false, now)
	now = now.Add(senderPause)
	other, did := l.take(now)
	require.Equal(t, "moved", did)
	l.end(other, did, true, now)
	flood, did = l.take(now)
	l.end(flood, did, false, now)
	paused, _ := l.take(now)
	require.Nil(t, paused)

	for range 12 * leadsPerSender {
		now = now.Add(time.Hour)
		if s, did := l.take(now); s != nil {
			l.end(s, did, false, now)
		}
	}
	require.Zero(t, l.count)
	require.Empty(t, l.bySender)
}

func TestALeadOutlastsALongOutageOfTheNamedHost(t *testing.T) {
	var l leads
	l.add(1, "moved")
	for second := range int64(2 * 3600) {
		if s, did := l.take(time.Unix(second, 0)); s != nil {
			l.end(s, did, false, time.Unix(second, 0))
		}
	}
	var err error
	if l.count == 0 {
		err = errors.New("it was given up")
	}
	testkit.OpenBug(t, "AC6", err)
}
