//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/test/harness"
)

// newDefaultWorld keeps to the public directory's limits.
func newDefaultWorld(t *testing.T) *world {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--plc-unlimited=false")
	w.directory.NoLogs.Store(false)
	return w
}

// crowded is more accounts than ingest follows when their events are set aside.
const crowded = triage.AsidePerHost + 100

func (w *world) knownAccounts(count int) []account {
	crowd := make([]account, count)
	for i := range crowd {
		crowd[i] = w.account(fmt.Sprint("crowd", i))
		crowd[i].post(1)
	}
	w.awaitHeads(crowd)
	return crowd
}

func (w *world) awaitHeads(accounts []account) {
	w.t.Helper()
	var behind []string
	for range 60 {
		time.Sleep(5 * time.Second)
		heads := map[string]string{}
		for _, e := range w.feed.History() {
			if e.Type == harness.Commit || e.Type == harness.Sync {
				heads[e.DID] = e.Head.CID
			}
		}
		behind = nil
		for _, a := range accounts {
			if heads[a.DID] != a.Head.Commit.String() {
				behind = append(behind, a.DID)
			}
		}
		if behind == nil {
			return
		}
	}
	w.t.Fatalf("%d accounts are behind their heads, such as:\n%s%v", len(behind), w.relay.Do(w.t, "explain", behind[0]), w.feed.History().Of(behind[0]))
}

func TestNewKeysInABacklogSetNoHostBack(t *testing.T) {
	w := newDefaultWorld(t)
	crowd := w.knownAccounts(crowded)
	var fromFarBack atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if cursor, _ := strconv.Atoi(r.FormValue("cursor")); cursor < 5*len(crowd)-100 {
			fromFarBack.Add(1)
		}
		w.host.honest(out, r)
	})
	w.restart(func() {
		for _, a := range crowd {
			a.RotateKey() // the directory never names this one
			a.post(3)
			a.RotateKey()
			w.directory.Publish(a.DID, a.Document(w.host.URL))
		}
		for _, a := range crowd {
			a.post(1)
		}
	})
	w.awaitHeads(crowd)
	require.Less(t, fromFarBack.Load(), int32(5))
}

func TestSwapsInARowGiveNoSync(t *testing.T) {
	w := newDefaultWorld(t)
	a := w.known("reorders")
	for i := range 600 {
		first, second := a.write(), a.write()
		w.host.stream(second.Frame)
		time.Sleep(time.Duration(400+i%7*100) * time.Millisecond)
		w.host.stream(first.Frame)
		time.Sleep(100 * time.Millisecond)
	}
	a.require(commits(1201))
}

func TestABrokenEventIsPassedAtAHostThatLimitsDials(t *testing.T) {
	w := newDefaultWorld(t)
	a, b := w.known("broken"), w.known("neighbour")
	w.relay.AwaitCursor(t, w.host.URL, 2)
	w.restart(func() {
		a.post(1)
		w.host.cutReplays(func(seq int) bool { return seq == 3 })
		var cutting http.HandlerFunc
		w.host.change(func() { cutting = w.host.replaced[".subscribeRepos"] })
		dials := rate.NewLimiter(rate.Every(time.Minute), 5)
		w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
			if dials.Allow() {
				cutting(out, r)
			} else {
				out.WriteHeader(http.StatusTooManyRequests)
			}
		})
	})
	for range 30 {
		b.post(1)
		time.Sleep(time.Minute)
	}
	require.Len(t, w.feed.History().Of(b.DID, harness.Commit), 31)
	require.Empty(t, w.feed.History().Of(b.DID, harness.Sync))
}
