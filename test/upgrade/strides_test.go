//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/harness"
)

// The fifth release took a --first-seq up to the Unix time.
func TestASeqThatIsAheadOfTheTimeKeepsRisingThroughARestore(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int64{"by years": time.Now().UnixMicro(), "by a day": model.SeqAt(time.Now().Add(24 * time.Hour))} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, flag := newWorld(t), fmt.Sprint("--first-seq=", first)
			n, backup := w.startOld(fifth, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
			restart := func(program string) (head int64) {
				n.Stop(t)
				n.Program = program
				n.Start(t, flag)
				harness.AwaitHealth(t, n)
				return status(t, n).Head
			}
			old := restart(fifth.program)
			require.GreaterOrEqual(t, old, first-1)
			require.Greater(t, restart(""), old)
			n.Do(t, "backup", backup)
			n.Stop(t)
			older := filepath.Join(t.TempDir(), "older")
			require.NoError(t, os.CopyFS(older, os.DirFS(n.Data)))
			n.Start(t)
			harness.AwaitHealth(t, n)
			for _, from := range [][]string{{filepath.Join(t.TempDir(), "new"), backup}, {older}} {
				lost := status(t, n).Head
				n.Stop(t)
				n.Data = from[0]
				_, err := harness.Run(t, nil, append([]string{"restore", "--data"}, from...)...)
				require.NoError(t, err)
				n.Start(t)
				harness.AwaitHealth(t, n)
				require.InDelta(t, lost, status(t, n).Head, float64(time.Hour.Microseconds()))
				require.Greater(t, status(t, n).Head, lost)
			}
		})
	}
}
