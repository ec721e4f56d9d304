//go:build regress

package backfill

import (
	"strings"
	"testing"
	"time"
)

// longName is a valid NSID of 256 characters.
var longName = "com." + strings.Repeat(strings.Repeat("a", 60)+".", 4) + "abcdefgh"

func TestALongCollectionInAnEntryStopsNoBackfillAndNoErasure(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes, longName)
	w.old(3, notes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	alice.setStatus("deactivated")
	alice.setStatus("")
	time.Sleep(promised)
	w.requireSoon(notes)
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes")
}
