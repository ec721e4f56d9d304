//go:build regress

package repair

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// The host replays everything, on any number of connections.
func TestCommitsWhoseShelfIsGoneAreReadAgainFromTheirHost(t *testing.T) {
	restore := func(lost string) func(*world) {
		return func(w *world) {
			backup := filepath.Join(w.t.TempDir(), "backup")
			w.relay.Do(w.t, "backup", backup)
			w.relay.Stop(w.t)
			require.NoError(w.t, os.RemoveAll(filepath.Join(w.relay.Data, lost)))
			_, err := harness.Run(w.t, nil, "restore", "--data", w.relay.Data, backup)
			require.NoError(w.t, err)
			w.relay.Launch(w.t)
			harness.Await(w.t, func() error { _, err := w.relay.Try(w.t, "cluster", "finish-restore", "--yes"); return err })
		}
	}
	sleep := func(w *world) { harness.Leap(w.t, 3*time.Hour, time.Minute, w.relay) }
	for name, c := range map[string]struct {
		retention string
		meanwhile func(*world)
	}{
		"restored on an empty machine": {"72h", restore("")},
		"restored beside its extents":  {"72h", restore("sequencer")},
		"beyond the retention":         {"1h", sleep},
		"within the retention":         {"72h", sleep},
	} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			t.Parallel()
			w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t)}
			w.relay = harness.NewNode(t, w.directory.URL)
			w.relay.Env = append(append(w.relay.Env, fakebucket.Env(fakebucket.Start(t).URL)...), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay",
				"DRIFTWOOD_PLC_UNLIMITED=false", "DRIFTWOOD_RETENTION="+c.retention)
			w.relay.Start(t)
			harness.AwaitHealth(t, w.relay)
			w.relay.Do(t, "hosts", "add", w.host.Name)
			w.feed = harness.Subscribe(t, w.relay.URL, 0)
			a := w.known("late key")
			a.RotateKey()
			a.post(3)
			time.Sleep(time.Minute)

			c.meanwhile(w)
			time.Sleep(15 * time.Second)
			w.feed = harness.Subscribe(t, w.relay.URL, harness.AwaitCluster(t, w.relay, func(wire.Cluster) bool { return true }).Head)
			w.directory.Publish(a.DID, a.Document(w.host.URL))
			time.Sleep(100 * time.Second)
			history := w.feed.History()
			require.Equal(t, [2]int{3, 0}, [2]int{len(history.Of(a.DID, harness.Commit)), len(history.Of(a.DID, harness.Sync))}, "commits and #syncs: %v", history)
		})
	}
}
