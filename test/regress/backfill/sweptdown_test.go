//go:build regress

package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The account has never written on the stream, so only the host's list shows the later head.
func TestNoKeptRowComesBackOnceASweepHasSeenALaterHeadDuringATakedown(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w := newAnyWorld(t)
	down, alice := w.outage(), w.old(500, notes)
	w.start(1, "--keep-records=all", "--sweep-interval=1m")
	w.requireFirstAnswer()
	alice.takeDownAndRestore(func() {
		alice.unseen(remove(notes, 0))
		time.Sleep(150 * time.Second)
		down(true)
	})
	time.Sleep(time.Minute)
	require.NoError(t, w.servesDeleted(alice, 0), w.nodes[0].Do(t, "explain", alice.DID))
	require.EqualValues(t, 1, w.lacking().Accounts)
}
