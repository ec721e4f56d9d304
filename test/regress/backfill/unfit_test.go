//go:build regress

package backfill

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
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

func TestOnlyExistingRecordsOfItsCollectionsCountAsLackingFromAPlan(t *testing.T) {
	w := newWorld(t)
	long := func(key, text string) atptest.Write {
		return atptest.Write{Path: likes + "/" + strings.Repeat(key, 300), Record: atptest.Record(text)}
	}
	alice := w.old(3, notes)
	alice.longAgo(long("a", "old"))
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer(notes)
	for i := range 10 { // so that files are merged
		alice.write(long("b", fmt.Sprint(i)))
		time.Sleep(2 * time.Second)
	}
	require.EqualValues(t, 2, w.lacking().Records)
	var plan jetstream.Plan
	require.NoError(t, harness.Call(t, w.nodes[0].URL, "", jetstream.Namespace+"planSnapshot", jetstream.PlanRequest{Collections: []string{notes}}, &plan))
	require.Zero(t, plan.Lacking)
	alice.write(atptest.Write{Path: long("a", "").Path}, atptest.Write{Path: long("b", "").Path})
	w.requireSoon()
	require.Zero(t, w.lacking())
	require.Zero(t, w.status().Unfit)
}

func TestARecordThatOneCommitWritesToManyPathsIsKeptUnderEach(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	large := noisy(rand.NewChaCha8([32]byte{}), likes, 0, 200_000)
	var writes []atptest.Write
	for i := range 12 {
		writes = append(writes, atptest.Write{Path: fmt.Sprint(likes, "/k", i), Record: large.Record})
	}
	commit := alice.Commit(writes...)
	blocks := alice.Blocks(0)
	slices.SortFunc(blocks, bytes.Compare)
	commit.Message.Blocks = atptest.CAR(alice.Head.Commit, slices.CompactFunc(blocks, bytes.Equal)...)
	w.host.Send(t, commit.Frame(1), commit.Message.Blocks)
	time.Sleep(3 * promised)
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], commitsOf(likes)))
	require.Len(t, indexer.records(), 12)
}
