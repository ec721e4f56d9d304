//go:build regress

package leader

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func (w *world) bothServe(one, other *node) error {
	time.Sleep(30 * time.Second)
	if one.Health(w.t.Context()) == nil && other.Health(w.t.Context()) == nil {
		return errors.New("both sides of a partition have a leader")
	}
	return nil
}

// K21 and K7 are open for old disks that reach no member and no bucket, since a power cut looks the same.
func TestAnOldDiskThatReachesNobodyLeadsNoSecondFeed(t *testing.T) {
	g := grow(t, false, 30*time.Second, allRoles, allRoles)
	g.cutFirstFrom(g.others...)
	g.start(g.first)
	testkit.OpenBug(t, "K21", g.bothServe(g.first, g.others[0]))
}

// G11 is open if all who knew of the later process forget it together.
func TestTwinsDoNotBothVoteThoughNoVoterCouldStoreTheLater(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	original, peers := w.leader()
	twin := w.addNode(allRoles)
	twin.Join = original.Join
	resume := original.Pause()
	require.NoError(t, os.CopyFS(twin.Data, os.DirFS(original.Data)))
	for _, peer := range peers {
		require.NoError(t, os.MkdirAll(filepath.Join(peer.Data, "node.json"+volume.DraftSuffix, "in the way"), 0o700))
	}
	w.start(twin)
	w.awaitHealth(twin)

	resumeTwin := twin.Pause()
	for _, peer := range peers {
		peer.CutPower(t)
	}
	resume()
	w.start(peers...)
	w.awaitHealth(original, peers[0], peers[1])
	w.cut(original.addr, twin.addr, peers[0].addr)
	w.cut(peers[1].addr, twin.addr, peers[0].addr)
	resumeTwin()
	testkit.OpenBug(t, "G11", w.bothServe(peers[0], peers[1]))
}
