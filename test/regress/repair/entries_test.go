//go:build regress

package repair

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// returns has an account deactivate and come back, so that it owes its records.
func (a account) returns() *harness.Mirror {
	a.sendStatus("deactivated")
	a.sendStatus("")
	return harness.NewMirror(a.t, "", a.relay)
}

// hasRecords reports whether a consumer has had a sync, and holds so many records.
func (a account) hasRecords(messages harness.Messages, count int) error {
	records, err := messages.Copy(a.DID)
	require.NoError(a.t, err)
	if len(messages.Of(a.DID, "sync")) == 0 || len(records) != count {
		return fmt.Errorf("the consumer has %d of %d records, or has had no sync", len(records), count)
	}
	return nil
}

func TestRecordsAreSentFromAnExportUnderTheOldKey(t *testing.T) {
	a := newWorld(t).known("alice")
	a.RotateKey()
	a.directory.Publish(a.DID, a.Document(a.host.URL))
	a.host.stream(func(seq int64) []byte { return a.IdentityFrame(seq, "alice.test") })
	a.require("commit identity")
	a.returns().Await(t, func(messages harness.Messages) error { return a.hasRecords(messages, 1) })
}

func TestAnExportThatIsAheadOfTheStreamHasItsAccountChecked(t *testing.T) {
	harness.NeedsSimulation(t)
	a := newWorld(t).known("alice")
	a.host.replace("getRepo", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "not now", http.StatusInternalServerError) })
	mirror := a.returns()
	mirror.Await(t, func(messages harness.Messages) error {
		if len(messages.Of(a.DID, "info")) == 0 {
			return errors.New("no notice has come")
		}
		return nil
	})
	time.Sleep(time.Minute) // the return's own check is over
	a.write()
	a.host.replace("getRepo", nil)
	time.Sleep(2 * time.Minute) // the next sweep is an hour away
	mirror.Await(t, func(messages harness.Messages) error { return a.hasRecords(messages, 2) })
}

func TestRecordsAreSentFromExportsThatAlwaysLag(t *testing.T) {
	harness.NeedsSimulation(t)
	a := newWorld(t).known("alice")
	var mu sync.Mutex
	var exports [][]byte
	post := func() {
		a.post(1)
		mu.Lock()
		exports = append(exports, a.Export(0))
		mu.Unlock()
		time.Sleep(time.Second)
	}
	a.host.replace("getRepo", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = w.Write(exports[len(exports)-5])
	})
	for range 5 {
		post()
	}
	mirror := a.returns()
	for range 60 {
		post()
	}
	require.NoError(t, a.hasRecords(mirror.Messages(), 66))
}

func TestAnAccountThatHasNoHeadInTheFeedHasItsRecordsSentWhenItReturns(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newRelay(t, "--sweep-interval", "10m")
	dormant := func(name string) account {
		a := w.account(name)
		a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		a.write()
		a.write()
		a.Now = time.Now
		return a
	}
	listed := dormant("listed")
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	time.Sleep(5 * time.Minute)
	require.Contains(t, w.relay.ListRepos(t), listed.DID)
	mirror := listed.returns()
	mirror.Await(t, func(messages harness.Messages) error { return listed.hasRecords(messages, 2) })

	unswept := dormant("unswept")
	unswept.returns()
	time.Sleep(20 * time.Minute)
	for _, a := range []account{listed, unswept} {
		require.NoError(t, a.hasRecords(mirror.Messages(), 2))
		a.post(1)
		mirror.Await(t, func(messages harness.Messages) error { return a.hasRecords(messages, 3) })
		a.require("inactive:deactivated active commit")
	}
}

func TestRecordsAreSentForAGapBeforeAnAccountsFirstCommit(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newRelay(t)
	old, young := w.account("old"), w.account("young")
	old.write()
	time.Sleep(2 * time.Second)
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	old.post(1)
	time.Sleep(5 * time.Minute) // the first sweep is over
	young.write()
	young.post(1)
	messages := harness.NewMirror(t, "", w.relay).Await(t, func(messages harness.Messages) error { return young.hasRecords(messages, 2) })
	require.Empty(t, messages.Of(old.DID, "sync"), "its host was not read when it first wrote")
	young.require("sync")
}

// The node has room for 16 MiB of commits, and the account writes 30 MB during a download.
func TestAnAccountThatOutwritesItsExportIsFetchedAgainOnlyOnceItHasSlowedDown(t *testing.T) {
	harness.NeedsSimulation(t)
	a := newWorld(t, "--memory", "512MiB").known("alice")
	var begun, whole atomic.Int64
	a.host.replace("getRepo", func(w http.ResponseWriter, r *http.Request) {
		begun.Add(1)
		select {
		case <-time.After(30 * time.Second):
			whole.Add(1)
			a.host.honest(w, r)
		case <-r.Context().Done():
		}
	})
	mirror, write := a.returns(), a.NewPosts(1)[0]
	for i := range 200 {
		write.Record = atptest.Record(fmt.Sprint(i, strings.Repeat("x", 500_000)))
		commit := a.Commit(write)
		a.host.calls.Omit(t, commit.Frame(1), a.Export(0))
		a.host.stream(commit.Frame)
		time.Sleep(500 * time.Millisecond)
	}
	testkit.OpenBug(t, "busy export", a.hasRecords(mirror.Messages(), 2))
	require.EqualValues(t, 1, begun.Load())
	require.Zero(t, whole.Load())
	time.Sleep(time.Minute)
	mirror.Await(t, func(messages harness.Messages) error { return a.hasRecords(messages, 2) })
	require.EqualValues(t, 1, whole.Load())
}

// Only the first download is slow. Later ones would end long before the copy is full.
func TestAnAccountThatOnceOutwroteItsExportGetsItsRecordsThoughItWritesOn(t *testing.T) {
	outwriteOnce(t, 600)
}

func TestAnAccountThatOnceOutwroteItsExportGetsItsRecordsThoughItKeepsReturning(t *testing.T) {
	outwriteOnce(t, 90)
}

// outwriteOnce has the account owe its records anew after so many commits.
func outwriteOnce(t *testing.T, returnsAfter int) {
	harness.NeedsSimulation(t)
	a := newWorld(t, "--memory", "512MiB").known("alice")
	var begun atomic.Int64
	a.host.replace("getRepo", func(w http.ResponseWriter, r *http.Request) {
		if begun.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		a.host.honest(w, r)
	})
	mirror, write := a.returns(), a.NewPosts(1)[0]
	for i := 0; i < 600 && begun.Load() < 2; i++ {
		if i > 0 && i%returnsAfter == 0 {
			a.host.stream(func(seq int64) []byte { return a.AccountFrame(seq, false, "deactivated") })
			a.host.stream(func(seq int64) []byte { return a.AccountFrame(seq, true, "") })
		}
		write.Record = atptest.Record(fmt.Sprint(i, strings.Repeat("x", 700_000)))
		commit := a.Commit(write)
		a.host.calls.Omit(t, commit.Frame(1), a.Export(0))
		a.host.stream(commit.Frame)
		time.Sleep(time.Second)
	}
	require.EqualValues(t, 2, begun.Load())
	mirror.Await(t, func(messages harness.Messages) error { return a.hasRecords(messages, 2) })
}
