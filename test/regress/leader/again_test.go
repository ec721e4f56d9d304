//go:build regress

package leader

import (
	"strings"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
)

// The first stop is in good order, and the second keeps the memo.
func TestAVoterThatHasRebootedBesideADeadOneCanBeRestartedAtOnce(t *testing.T) {
	for i := range 8 { // the window is short
		name, stopAfter := "as it catches up", "the sequencers have a leader"
		if i < 2 {
			name, stopAfter = "once it has recovered", "the sequencer has recovered"
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := harness.StartRelay(t, harness.NewDirectory(t).URL, 3)
			time.Sleep(3 * time.Second)
			nodes[2].Kill()
			time.Sleep(5 * time.Second)
			n := nodes[1]
			n.KeepsMemory = true
			n.Reboot(t)
			n.Stop(t)
			n.Launch(t)
			for !strings.Contains(n.Output(), stopAfter) {
				time.Sleep(time.Millisecond)
			}
			if i%2 == 0 {
				n.Kill()
			} else {
				resume := nodes[0].Pause() // a short stall, as on a busy machine, keeps the window open
				n.Stop(t)
				resume()
			}
			n.Start(t)
			harness.AwaitHealth(t, nodes[:2]...)
		})
	}
}
