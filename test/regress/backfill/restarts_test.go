//go:build regress

package backfill

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestTheIndexIsBuiltAgainAfterAJumpAndNotAfterAWarmStart(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w := newWorld(t)
		alice := w.old(3, notes)
		w.start(count, "--keep-records=all", "--memory=512MiB")
		w.requireFirstAnswer()
		alice.requireLookups()
		alice.writeLongKeys(rand.New(rand.NewPCG(harness.Seed(), 0)))
		folders := func() []string {
			harness.Await(t, func() error { return alice.compareLookups(w.nodes[0], likes, 100) })
			found, err := filepath.Glob(filepath.Join(w.nodes[0].Data, "index", "*"))
			require.NoError(t, err)
			require.Len(t, found, 1)
			return found
		}
		for _, warm := range []bool{true, true, false, true} {
			before, most := folders(), w.nodes[count/2:]
			for _, n := range most {
				n.KeepsMemory = warm
				n.Kill()
			}
			time.Sleep(2 * time.Second) // so that no leader outlasts it
			for _, n := range most {
				n.Start(t)
			}
			harness.AwaitHealth(t, w.nodes...)
			alice.write(alice.put(notes, 7))
			harness.Await(t, func() error { return alice.compareLookups(w.nodes[0], notes, 100) })
			require.Equal(t, warm, before[0] == folders()[0])
		}
	})
}
