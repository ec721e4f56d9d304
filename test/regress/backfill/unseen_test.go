//go:build regress

package backfill

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// unseenStatus changes what the host lists, and keeps that off the stream.
func (a *account) unseenStatus(status string) {
	a.hidden = status != ""
	a.w.host.Omit(a.w.t, a.AccountFrame(1, status == "", status), nil)
}

func TestKeptRecordsFollowWhatOnlyASweepShows(t *testing.T) {
	w := newWorld(t)
	paused, deleted, edited, back := w.old(3, notes), w.old(3, notes), w.old(3, notes), w.old(3, notes)
	back.unseenStatus("deactivated")
	w.start(1, "--keep-records=all", "--sweep-interval=1m")
	w.requireFirstAnswer()
	paused.unseenStatus("deactivated")
	deleted.unseenStatus("deleted")
	edited.unseen(remove(notes, 0))
	back.unseenStatus("")
	time.Sleep(5 * time.Minute)
	w.requireSoon()
}

func TestAnOldBeforeSeqBringsNoDeletedRecord(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	bounded := commitsOf()
	_, tip, err := bounded.Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	bounded.BeforeSeq = tip
	check := func() error {
		time.Sleep(time.Minute)
		w.requireSoon()
		a := newApp()
		require.NoError(t, a.catchUp(t, w.nodes[0], bounded))
		for name := range a.records() {
			if w.truth()[name] == 0 {
				return fmt.Errorf("%s was sent a minute after its delete", name)
			}
		}
		return nil
	}
	alice.write(remove(notes, 0))
	require.NoError(t, check())
	alice.unseen(remove(notes, 1))
	alice.write(alice.put(notes, 3))
	require.NoError(t, check())
	a := newApp()
	require.NoError(t, a.catchUp(t, w.nodes[0], bounded))
	require.Len(t, a.records(), 1, "the record that the sync brought back stays in the snapshot")
}

func TestAHostThatHasNotListedItsAccountsIsCounted(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	writer := w.old(3, notes)
	w.listsFrom = time.Now().Add(3 * time.Minute)
	w.start(1, "--keep-records=all", "--sweep-interval=1m")
	time.Sleep(promised)
	writer.write(writer.put(notes, 3))
	time.Sleep(2 * time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0]), "has 4 records, and the host 7")
	require.Equal(t, jetstream.Lacking{Hosts: 1}, w.lacking())
	require.Equal(t, []string{strings.TrimPrefix(w.hostURL, "http://")}, w.status().UnlistedHostnames)
	require.Contains(t, w.nodes[0].Do(t, "backfill", notes), "0 accounts and 1 hosts")
	time.Sleep(5 * time.Minute)
	w.requireSoon()
	require.Zero(t, w.status().UnlistedHosts)
	require.Zero(t, w.lacking())
}

func TestAHostThatRefusesItsListStaysCounted(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	writer := w.old(3, notes)
	w.listsFrom, w.listStatus = time.Now().Add(time.Hour), http.StatusNotImplemented
	w.start(1, "--keep-records=all")
	time.Sleep(promised)
	writer.write(writer.put(notes, 3))
	time.Sleep(2 * time.Minute)
	require.Equal(t, jetstream.Lacking{Hosts: 1}, w.lacking())
}

func TestQuietAccountsAreImportedThoughTheirHostsFirstReaderDies(t *testing.T) {
	w := newWorld(t)
	for range 300 {
		w.old(1, notes)
	}
	w.start(1, "--keep-records=all")
	node := w.nodes[0]
	harness.SetLinks(t, kernel.Link{Delay: 100 * time.Millisecond}, harness.Addresses(node), []string{w.directory.URL})
	time.Sleep(4 * time.Second) // the list has been read, and half of its accounts looked up
	node.Kill()
	node.Start(t)
	time.Sleep(2 * time.Minute)
	w.requireSoon()
}

func TestAQuietAccountWhoseLookupFailsIsCountedAndSoonFollows(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	unlucky := w.old(3, notes)
	w.directory.FailUntil(unlucky.DID, time.Now().Add(2*time.Minute))
	w.start(1, "--keep-records=all", "--sweep-interval=1000h")
	time.Sleep(100 * time.Second)
	require.ErrorContains(t, w.compare(w.nodes[0]), "has 3 records, and the host 6")
	require.Equal(t, jetstream.Lacking{Hosts: 1}, w.lacking())
	time.Sleep(3 * time.Minute)
	w.requireSoon()
	require.Zero(t, w.lacking())
}
