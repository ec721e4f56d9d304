//go:build regress

package stores

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAHostsRedactionErasesWhatItHasSetAside(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"a wrong key": func(w *world) { w.author.RotateKey() },
		"a lookup that fails": func(w *world) {
			w.author = atptest.NewAccount("new at this host")
			w.directory.Publish(w.author.DID, w.author.Document(w.host.URL))
			w.directory.FailUntil(w.author.DID, time.Now().Add(time.Hour))
		},
		"a host with no account left": func(w *world) {
			w.directory.Publish(w.author.DID, w.author.Document("http://localhost:1"))
			time.Sleep(30 * time.Second)
		},
		"an account that does not exist": func(w *world) { w.author = atptest.NewAccount("made up") },
	} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, "DRIFTWOOD_PLC_UNLIMITED=false")
			n := w.add()
			w.send(1, 100)
			w.relayed()
			spoil(w)
			secret := w.send(1, 500)
			time.Sleep(50 * time.Second)
			require.True(t, holds(n, secret))
			require.Contains(t, n.Do(t, "hosts", "redact", w.host.Name, "--yes"), "erased their bytes from every store")
			require.False(t, holds(n, secret), "the store still has the record")
			require.Contains(t, n.Do(t, "accounts", "redactions"), w.host.Name)
		})
	}
}

// The backup has the shelf's rows, and the extents are put back with it.
func TestARestoreRepeatsTheErasureOfAHostsShelf(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "DRIFTWOOD_PLC_UNLIMITED=false")
	w.withBucket()
	n := w.add()
	var secrets [][]byte
	for i := range 30 {
		w.author = atptest.NewAccount("made up " + strconv.Itoa(i))
		secrets = append(secrets, w.send(2, 500))
	}
	held := func() bool { return slices.ContainsFunc(secrets, func(secret []byte) bool { return holds(n, secret) }) }
	time.Sleep(15 * time.Minute)
	backup, extents, saved := filepath.Join(t.TempDir(), "backup"), filepath.Join(n.Data, "extents"), t.TempDir()
	n.Do(t, "backup", backup)
	require.NoError(t, os.CopyFS(saved, os.DirFS(extents)))
	n.Do(t, "hosts", "redact", w.host.Name, "--yes")
	require.False(t, held())

	n.Stop(t)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(n.Data, "sequencer")), os.RemoveAll(extents), os.CopyFS(extents, os.DirFS(saved))))
	require.True(t, held())
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Launch(t)
	harness.Await(t, func() error { _, err := n.Try(t, "cluster", "finish-restore", "--yes"); return err })
	time.Sleep(10 * time.Minute)
	require.Contains(t, n.Do(t, "accounts", "redactions"), w.host.Name)
	require.False(t, held())
}
