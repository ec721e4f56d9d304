//go:build regress

package leader

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// requireBackAfterARedaction redacts and restores an account, whose next posts must then go out.
func requireBackAfterARedaction(t *testing.T, relay *harness.Node, a *atptest.Account, home *harness.Host, clockIsFast bool) {
	post := func() { home.Send(t, a.Post().Frame(home.Sent().Last().Seq+1), a.Export(0)) }
	post()
	harness.Follow(t, relay.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())
	relay.Do(t, "accounts", "redact", a.DID, "--yes")
	relay.Do(t, "accounts", "restore", a.DID)
	time.Sleep(5 * time.Second)
	for range 5 {
		post()
	}
	relay.AwaitCursor(t, "http://"+strings.Replace(home.Name, "127.0.0.1", "localhost", 1), home.Sent().Last().Seq)
	feed := harness.Subscribe(t, relay.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())
	commits := len(feed.Of(a.DID, harness.Commit))
	if !clockIsFast { // or else they look older than the jump, until the host has been asked
		require.GreaterOrEqual(t, commits, 4, "what it wrote after it was restored; a #sync may stand in for the first")
	}
	for range 5 {
		post()
	}
	feed = harness.Subscribe(t, relay.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())
	require.Len(t, feed.Of(a.DID, harness.Commit), commits+5)
}

// The machine's clock is a day fast. In one case an operator vouches for it at a reboot, and skips the wait at the next.
func TestARestoredAccountIsRelayedThoughTheSeqIsAheadOfTheTime(t *testing.T) {
	for _, way := range []string{"control", "ahead", "a stride"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			truth, up := func() time.Time { return time.Now().Add(-24 * time.Hour) }, new(atomic.Bool)
			up.Store(true)
			directory := harness.NewDirectory(t)
			relay, a, home := harness.NewNode(t, shifted(t, directory.URL, truth, up)), atptest.NewAccount("author"), harness.NewHost(t)
			a.Now = truth
			url := strings.Replace(shifted(t, home.URL, truth, up), "127.0.0.1", "localhost", 1)
			directory.Publish(a.DID, a.Document(url))
			relay.Start(t)
			harness.AwaitHealth(t, relay)
			relay.Do(t, "hosts", "add", strings.TrimPrefix(url, "http://"))
			harness.Follow(t, relay.URL, 0).AwaitHead(t, a.DID, home.Send(t, a.Post().Frame(1), a.Export(0)).Head.CID)
			reboot := func(wait string) {
				relay.Stop(t)
				relay.Start(t)
				if wait != "" {
					harness.Await(t, func() error { return relay.HealthIs(t.Context(), http.StatusServiceUnavailable, wait) })
					relay.Do(t, "cluster", "skip-recovery", "--yes")
				}
				relay.AwaitOutput(t, "the seq jumps")
				up.Store(true)
				harness.AwaitHealth(t, relay)
			}
			if way == "control" {
				reboot("")
			} else {
				up.Store(false)
				reboot("the time is not proved")
			}
			if way == "a stride" {
				time.Sleep(10 * time.Second)
				reboot("the seq is ahead of the time")
			}
			home.Name = strings.TrimPrefix(url, "http://")
			requireBackAfterARedaction(t, relay, a, home, way == "ahead")
		})
	}
}
