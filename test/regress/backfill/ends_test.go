//go:build regress

package backfill

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// An entry has shown that a record is gone, and has ended. Then comes another sync, for which the host gives no export.
func TestABackfillWithAnEarlierEndHasNoRecordThatAnEntryHasShownGone(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for name, again := range map[string]bool{"again": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(50, notes)
			w.keepAll()
			w.requireFirstAnswer()
			alice.write(alice.put(notes, 90))
			w.requireSoon()
			_, tip, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
			require.NoError(t, err)
			alice.unseen(remove(notes, 0))
			alice.sync()
			w.awaitTruth()
			if w.on("getRepo", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }); again {
				alice.unseen(alice.put(notes, 91))
				alice.sync()
			}
			time.Sleep(20 * time.Second)
			got := newApp()
			require.NoError(t, got.catchUp(t, w.nodes[0], consumer.Snapshot{Collections: []string{notes}, BeforeSeq: tip}))
			require.Len(t, got.records(), 50)
			require.NotContains(t, got.records(), alice.DID+"/"+remove(notes, 0).Path)
		})
	}
}
