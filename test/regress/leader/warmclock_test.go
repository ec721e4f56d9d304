//go:build regress

package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAWrongClockDoesNotDecideWhetherAStopWasShort(t *testing.T) {
	harness.NeedsSimulation(t)
	for name, c := range map[string]struct {
		ahead, stop time.Duration
		jumps       bool
	}{
		"slow":                      {-11 * time.Minute, time.Second, false},
		"fast":                      {24 * time.Hour, time.Second, false},
		"as slow as a stop is long": {-12 * time.Minute, 12 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, alike(1)).keepingMemory()
			w.addAuthors(1)
			n := w.nodes[0]
			w.requireFlow(n)
			n.Machine(t).SetClock(c.ahead)
			time.Sleep(15 * time.Second)
			n.Kill()
			time.Sleep(c.stop)
			w.start(n)
			history := w.requireFlow(n)
			require.Equal(t, c.jumps, history.Last().Seq-history[0].Seq >= int64(len(history)))
		})
	}
}
