//go:build regress

package moves

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// A deletion erases the last events that the relay has read, so it reads all that came before the host's import.
func TestNoOldTakedownFollowsALaterCommit(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	restored, leaver := w.accounts(20, past{}), w.account("leaver", past{})
	for _, a := range restored {
		w.ago = 10 * time.Hour
		a.play("post takendown active handle")
		a.sent, w.ago = nil, 0
	}
	w.start()
	list := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(list, []byte(w.host.Name), 0o600))
	w.relay.Do(t, "hosts", "import", list, "--yes")
	time.Sleep(time.Second)
	for _, a := range append(restored, leaver, leaver, leaver) {
		a.post()
	}
	w.requireAsSent(time.Minute, append(restored, leaver)...)

	w.relay.Stop(t)
	w.host.locked(func() { clear(w.host.frames[len(w.host.frames)-3:]) })
	leaver.setStatus("deleted")
	w.relay.Start(t)
	for _, a := range restored {
		a.post()
	}
	time.Sleep(3 * time.Minute)
	for _, a := range restored {
		withNoHandle := func(word string) bool { return word == harness.Identity+" " }
		require.Equal(t, a.sent, slices.DeleteFunc(a.story(), withNoHandle))
	}
}
