//go:build regress

package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// V29. The systemd unit allows 30 s.
func TestNodesWhoseDisksAreFullStopInTimeAndLoseNothing(t *testing.T) {
	harness.NeedsSimulation(t)
	for name, count := range map[string]int{"one": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, alike(count)).keepingMemory()
			w.addAuthors(3)
			for _, fullFor := range []time.Duration{0, time.Second, 2 * time.Minute} {
				saved := w.requireFlow(w.nodes[0])
				for _, n := range w.nodes {
					n.Machine(t).SetDisk(kernel.Disk{Full: true})
				}
				for _, a := range w.authors {
					a.post(t)
				}
				time.Sleep(fullFor)
				for _, n := range w.nodes {
					asked := time.Now()
					_ = n.Terminate() // it may report the write that it had to leave
					require.Less(t, time.Since(asked), 15*time.Second)
					n.Machine(t).SetDisk(kernel.Disk{})
				}
				w.start(w.nodes...)
				require.Equal(t, saved, w.requireFlow(w.nodes[0])[:len(saved)])
			}
		})
	}
}
