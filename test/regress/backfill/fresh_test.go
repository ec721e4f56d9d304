//go:build regress

package backfill

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func (w *world) plan(query string, request any) (plan jetstream.Plan, err error) {
	return plan, harness.Call(w.t, w.nodes[0].URL, "", jetstream.Namespace+"planSnapshot"+query, request, &plan)
}

func (w *world) lackingOf(dids ...string) jetstream.Lacking {
	plan, err := w.plan("", jetstream.PlanRequest{DIDs: dids})
	require.NoError(w.t, err)
	return plan.Lacking
}

func TestAPlanHasEveryCommitThatAConsumerHasSeen(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	for i := range 12 {
		alice.write(alice.put(notes, i+1), remove(notes, i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		require.NoError(t, w.compare(w.nodes[i%3]))

		joiner := w.fresh()
		joiner.write(joiner.put(notes, 0))
		feed.AwaitHead(t, joiner.DID, joiner.Head.Commit.String())
		members, _ := w.members("", 100)
		require.Contains(t, members, joiner.DID)
		time.Sleep(time.Duration(i) * 170 * time.Millisecond)
	}
}

func TestAPlanForSomeAccountsCountsOnlyTheirLack(t *testing.T) {
	w := newWorld(t)
	whole, owed, unfit := w.old(2, notes), w.old(2, notes), w.old(2, notes)
	owed.failing = true
	w.start(1, "--keep-records=all")
	time.Sleep(time.Minute)
	unfit.write(atptest.Write{Path: notes + "/" + strings.Repeat("k", 300), Record: atptest.Record("long")})
	silent := harness.NewHost(t) // it lists no account
	w.nodes[0].Do(t, "hosts", "add", silent.Name)
	time.Sleep(time.Second)

	require.Equal(t, jetstream.Lacking{Accounts: 1, Hosts: 1, Records: 1}, w.lacking())
	require.Zero(t, w.lackingOf(whole.DID))
	require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lackingOf(whole.DID, owed.DID, owed.DID))
	require.Equal(t, jetstream.Lacking{Records: 1}, w.lackingOf(unfit.DID))
	require.Equal(t, jetstream.Lacking{Hosts: 1}, w.lackingOf(whole.DID, atptest.NewAccount("unknown").DID))
}

func TestAPlanJustAfterASyncHasTheNewRecordsOrSaysThatItLacksThem(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	alice.write(alice.put(notes, 3))
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	for i := range 3 {
		alice.unseen(remove(notes, i), alice.put(notes, 10+i))
		alice.write(alice.put(notes, 20+i))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		w.requireWholeOrSaid(jetstream.PlanRequest{Kinds: []string{"commit"}, DIDs: []string{alice.DID}})
		w.requireSoon()
	}
}

func TestARelayThatHasJustBegunToKeepRecordsDoesNotDenyIt(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(3)
	w.nodes[0].Stop(t)
	w.nodes[0].Start(t, "--keep-records=all")
	for range 300 {
		_, err := w.plan("", jetstream.PlanRequest{})
		require.NotContains(t, fmt.Sprint(err), "keeps no records")
		time.Sleep(10 * time.Millisecond)
	}
	w.requireFirstAnswer()
}

func TestAPlanRefusesAFilterThatItDoesNotSupport(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	for field, value := range map[string]any{"limit": 4, "subjects": []string{w.accounts[0].DID}, "wantedDids": []string{w.accounts[0].DID}} {
		_, err := w.plan("", map[string]any{field: value})
		require.ErrorContains(t, err, "does not support")
		require.ErrorContains(t, err, field)
	}
	_, err := w.plan("?shard=0/4", jetstream.PlanRequest{})
	require.ErrorContains(t, err, "none in the URL")
	_, err = w.plan("", jetstream.PlanRequest{Shard: "4/4"})
	require.ErrorContains(t, err, "shard must be i/n")
}

func TestAHostWhoseExportsHangHoldsUpNoBackfillForAMinute(t *testing.T) {
	for _, count := range []int{1, 3, 20} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w := newWorld(t)
			for range count {
				w.old(1, notes)
			}
			w.on("getRepo", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			w.start(1, "--keep-records=all")
			time.Sleep(45 * time.Second)
			require.Equal(t, jetstream.Lacking{Accounts: int64(count)}, w.lacking())
			require.Regexp(t, "the import goes on without a host.*"+strings.TrimPrefix(w.hostURL, "http://"), w.nodes[0].Output())
			w.on("getRepo", nil)
			time.Sleep(10 * time.Minute)
			w.requireSoon()
		})
	}
}

func TestASavedCursorMissesNobodyAfterARestoreFromBeforeTheImportsEnd(t *testing.T) {
	w := newWorld(t)
	accounts := []*account{w.old(1, likes), w.old(1, likes), w.old(1, likes), w.old(1, likes)}
	w.slowest = 2 * time.Second
	w.start(1, "--keep-records=all")
	time.Sleep(time.Second)
	backup := filepath.Join(t.TempDir(), "backup")
	w.nodes[0].Do(t, "backup", backup)
	w.requireFirstAnswer()
	for _, a := range accounts[:3] {
		a.write(a.put(notes, 0))
	}
	time.Sleep(promised)
	_, saved := w.members("", 2)
	require.NotEmpty(t, saved)

	late := accounts[3]
	late.unseen(late.put(notes, 0))
	w.goBack(backup)
	rest, _ := w.members(saved, 100)
	require.Contains(t, rest, late.DID)
}

func TestAnAccountThatOnlyItsHostsListCallsActiveIsNotBackfilled(t *testing.T) {
	for _, afterImport := range []bool{false, true} {
		t.Run(fmt.Sprint("after the import: ", afterImport), func(t *testing.T) {
			w := newWorld(t)
			for range 120 {
				w.old(1, notes)
			}
			if afterImport {
				w.start(1, "--keep-records=all", "--sweep-interval=1m")
				w.requireFirstAnswer()
			}
			paused := w.old(3, notes)
			paused.hidden = true
			w.on("getRepoStatus", func(answer http.ResponseWriter, r *http.Request) {
				did := r.FormValue("did")
				fmt.Fprintf(answer, `{"did": %q, "active": %t, "status": %q}`, did, did != paused.DID, map[string]string{paused.DID: "deactivated"}[did])
			})
			if !afterImport {
				w.start(1, "--keep-records=all", "--sweep-interval=1m")
				w.requireFirstAnswer()
			}
			for range 20 {
				w.requireSoon()
			}
			require.Zero(t, w.lacking())
		})
	}
}

func TestAHostWhoseListHasStatusesIsAskedForNoneByTheImport(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes).unseenStatus("deactivated")
	w.old(1, notes)
	var calls atomic.Int32
	w.on("getRepoStatus", func(answer http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		answer.WriteHeader(http.StatusNotImplemented)
	})
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	require.Zero(t, calls.Load())
}

// An account whose head is signed with a key that the directory no longer names is under check until it writes.
func TestAnAccountWhoseCheckNeverEndsIsCountedThoughRecordsWereNotKeptAtItsLastEvent(t *testing.T) {
	w := newWorld(t)
	w.old(2, notes)
	w.start(1)
	time.Sleep(time.Minute)
	moved := w.fresh()
	moved.unseen(moved.put(notes, 0))
	rekeyed := atptest.NewAccount("another key")
	rekeyed.DID = moved.DID
	w.directory.Publish(moved.DID, rekeyed.Document(w.hostURL))
	w.restart("--sweep-interval=1m")
	time.Sleep(5 * time.Minute)
	require.Contains(t, w.nodes[0].Do(t, "explain", moved.DID), "not signed with the directory's key")

	w.restart("--keep-records=all")
	harness.Await(t, func() error {
		_, err := w.plan("", jetstream.PlanRequest{})
		return err
	})
	first := w.lacking().Accounts
	require.Contains(t, []int64{1, 2}, first)
	var twice error
	if first != 1 {
		twice = fmt.Errorf("the first answer counts %d accounts", first)
	}
	testkit.OpenBug(t, "counted twice", twice)
	time.Sleep(promised)
	require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())
	require.Equal(t, []string{moved.DID}, w.status().OwedDIDs)
}
