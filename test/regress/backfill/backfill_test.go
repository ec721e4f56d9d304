//go:build regress

package backfill

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
)

func TestOldRecordsAreImportedOnceAndKeptTrue(t *testing.T) {
	w := newWorld(t)
	alice, bob, carol := w.old(5000, notes), w.old(3, notes, likes), w.old(2, likes)
	w.start(3, "--keep-records=all")
	time.Sleep(2 * time.Second)
	require.ErrorContains(t, w.compare(w.nodes[0]), "under way")
	w.requireFirstAnswer()

	alice.write(alice.put(notes, 1), remove(notes, 2), alice.put(likes, 0))
	bob.setStatus("deactivated")
	w.nodes[0].Do(t, "accounts", "takedown", carol.DID)
	carol.hidden = true
	w.requireSoon()
	w.requireSoon("org.example.*")
	w.locked(func() { require.Equal(t, []int{1, 1, 1}, []int{alice.exports, bob.exports, carol.exports}) })

	bob.setStatus("")
	w.nodes[0].Do(t, "accounts", "restore", carol.DID)
	carol.hidden = false
	alice.unseen(remove(notes, 3))
	alice.write(alice.put(notes, 2))
	w.awaitTruth()

	one := newApp()
	require.NoError(t, one.catchUp(t, w.nodes[1], consumer.Snapshot{DIDs: []string{bob.DID}}))
	require.Len(t, one.records(), 6)
}

func TestAListOfCollectionsCanChange(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(3, notes, likes), w.old(3, likes)
	w.start(1)
	require.ErrorContains(t, w.compare(w.nodes[0], notes), "--keep-records")

	w.restart("--keep-records=" + notes)
	w.requireFirstAnswer(notes)
	for _, asked := range [][]string{nil, {likes}, {notes, likes}, {"com.example.*"}} {
		require.ErrorContains(t, w.compare(w.nodes[0], asked...), "CollectionNotKept")
	}
	alice.setStatus("deactivated") // which must not end the likes that are imported later
	alice.setStatus("")
	w.awaitTruth(notes)
	time.Sleep(promised)

	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(notes, likes)
	early := newApp()
	require.NoError(t, early.catchUp(t, w.nodes[0], commitsOf(likes)))
	planned, _, err := commitsOf(likes).Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)

	w.restart("--keep-records=" + notes)
	bob.write(remove(likes, 0))
	w.requireSoon(notes)
	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(notes, likes)
	require.ErrorContains(t, early.catchUp(t, w.nodes[0], commitsOf(likes)), "CursorTooOld")
	_, err = consumer.FetchBlock(t.Context(), w.nodes[0].URL, planned[0])
	require.ErrorContains(t, err, "CursorTooOld")

	w.restart()
	w.requireSoon(notes, likes)
	w.restart("--keep-records=none")
	require.Zero(t, w.status().Bytes)
}

func TestAccountsThatComeLateOrFailFollowThroughTheLog(t *testing.T) {
	w := newWorld(t)
	w.old(2, notes)
	failing := w.old(2, notes)
	failing.failing, failing.hidden = true, true
	w.start(1, "--keep-records=all", "--sweep-interval=1m")
	w.requireFirstAnswer()
	require.Equal(t, []string{failing.DID}, w.status().OwedDIDs)
	require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())

	w.locked(func() { failing.failing, failing.hidden = false, false })
	for _, writes := range []bool{false, true} {
		late := w.old(2, notes)
		if writes {
			late.write(late.put(notes, 7))
		}
	}
	time.Sleep(2 * time.Minute)
	w.requireSoon()
	require.Zero(t, w.status().Owed)
}

func TestACursorOlderThanTheWindowGetsWhatHasChanged(t *testing.T) {
	w := newWorld(t)
	alice, bob, carol := w.old(40, notes), w.old(3, notes), w.old(3, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	for i := range 30 { // each makes a file, and those are merged
		alice.write(remove(notes, i), alice.put(notes, 39))
		time.Sleep(2 * time.Second)
	}
	bob.setStatus("deleted")
	carol.unseen(remove(notes, 0))
	carol.write(carol.put(notes, 1))
	time.Sleep(2 * time.Minute)

	before := w.status().Rows
	harness.Leap(t, 3*time.Hour, 10*time.Minute, w.nodes...)
	harness.AwaitHealth(t, w.nodes...)
	alice.write(alice.put(notes, 0))
	time.Sleep(time.Minute)
	require.LessOrEqual(t, w.status().Rows, before-60, "dead rows are purged")
	w.requireSoon()
	indexer.rows = nil
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
	require.Less(t, len(indexer.rows), 40)
}

func TestASnapshotKeepsARecordThatIsUpdatedWhileItRuns(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	blocks, _, err := commitsOf().Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	alice.write(remove(notes, 0))
	want := w.truth()
	alice.write(alice.put(notes, 1))
	w.requireSoon()
	slow := newApp()
	slow.load(t, w.nodes[0], blocks)
	require.Equal(t, want, slow.records())

	var file, block []byte
	require.NoError(t, harness.Call(t, w.nodes[0].URL, "", "network.bsky.jetstream.getBlock?"+blocks[0], nil, &block))
	require.NoError(t, harness.Call(t, w.nodes[0].URL, "", "network.bsky.jetstream.getSegment?"+strings.Replace(blocks[0], "segment", "name", 1), nil, &file))
	require.Equal(t, "jss0", string(file[:4]))
	require.Equal(t, block, file[256+8:binary.LittleEndian.Uint64(file[58:])])
	require.Len(t, file, int(binary.LittleEndian.Uint64(file[90:]))+52)
}

func TestReposAreListedByCollectionInOrderOfJoining(t *testing.T) {
	w := newWorld(t)
	first, second, third, leaver := w.old(2, notes), w.old(1, likes), w.old(1, likes), w.old(1, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	for _, a := range []*account{second, first, third, second} {
		a.write(a.put(notes, a.written+5))
		time.Sleep(time.Second)
	}
	leaver.write(remove(notes, 0))
	time.Sleep(promised)
	var listed []string
	for cursor := "0"; cursor != ""; {
		var page struct {
			Cursor string
			Repos  []struct{ DID string }
		}
		query := fmt.Sprint("com.atproto.sync.listReposByCollection?limit=1&collection=", notes, "&cursor=", cursor)
		require.NoError(t, harness.Call(t, w.nodes[len(listed)%3].URL, "", query, nil, &page))
		require.Len(t, page.Repos, 1)
		listed, cursor = append(listed, page.Repos[0].DID), page.Cursor
	}
	require.Equal(t, []string{first.DID, second.DID, third.DID}, listed)
}

func TestTheCommandPrintsTheRecordsAndFollowsThroughARestart(t *testing.T) {
	harness.NeedsReal(t, "a command that keeps running")
	w := newAnyWorld(t)
	alice := w.old(2, notes, likes)
	w.start(1, "--keep-records=all")
	w.nodes[0].AwaitOutput(t, "whose records are kept")
	command := harness.StartProgram(t, nil, "backfill", notes, "--follow", "--url", w.nodes[0].URL)
	command.AwaitOutput(t, "printed 2 lines")
	alice.write(alice.put(notes, 0))
	w.restart()
	alice.write(remove(notes, 1), remove(likes, 1))
	alice.setStatus("deactivated")
	command.AwaitOutput(t, "deactivated")
	var got []string
	for text := range strings.Lines(command.Output()) {
		var line struct {
			Operation, Rkey string
			Record          struct{ Text string }
		}
		if json.Unmarshal([]byte(text), &line) == nil {
			got = append(got, strings.TrimSpace(line.Operation+" "+line.Rkey+" "+strings.TrimPrefix(line.Record.Text, alice.DID)))
		}
	}
	require.Equal(t, []string{"create k0 1", "create k1 2", "update k0 5", "delete k1", "account"}, got)
}
