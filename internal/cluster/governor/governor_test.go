package governor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// worstDelay has a flood send all that it may for a minute, of which the consumers want nothing at first.
func worstDelay(unwantedFor time.Duration) (worst time.Duration) {
	const floodRate, linkRate = 500e6, 10e6
	var g Governor
	var queued float64
	start := time.Unix(1, 0)
	for at := time.Duration(0); at < time.Minute; at += Interval {
		// A consumer is no later than the oldest of the bytes that it wants.
		delay := min(time.Duration(queued/linkRate*float64(time.Second)), max(0, at-unwantedFor))
		sent := min(g.Rate(model.Following{Consumers: 300, Delay: delay}, For(false), start.Add(at)), floodRate) * Interval.Seconds()
		g.Sent(sent)
		if g.Pushed(start.Add(at)); at >= unwantedFor {
			queued = max(0, queued+sent-linkRate*Interval.Seconds())
		}
		worst = max(worst, delay)
	}
	return worst
}

func TestBytesThatNobodyWantsEarnAFloodNoRate(t *testing.T) {
	require.Less(t, worstDelay(0), 2*time.Second)
	var buried error
	if worst := worstDelay(30 * time.Second); worst >= 2*time.Second {
		buried = fmt.Errorf("the consumers fell %v behind", worst)
	}
	testkit.OpenBug(t, "V37", buried)
}
