//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// front serves the directory at another address, and refuses so many requests for its change feed.
func (d *directory) front(t *testing.T, refusals *atomic.Int32) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/export" && refusals.Load() > 0 {
			refusals.Add(-1)
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		d.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// withFallback starts a relay with the default budget, and the same directory at two addresses.
// Its function has an account post, and returns how long the commit took.
func withFallback(t *testing.T, d *directory, refusals *[2]atomic.Int32) (post func() time.Duration) {
	w, a := &world{directory: d, t: t, home: harness.NewHost(t)}, atptest.NewAccount("author")
	d.publish(a, w.home)
	n := harness.NewNode(t, d.front(t, &refusals[0])+","+d.front(t, &refusals[1]))
	n.Env = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false")
	n.Start(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "hosts", "add", w.home.Name)
	feed := harness.Follow(t, n.URL, 0)
	return func() time.Duration {
		began := time.Now()
		feed.AwaitHead(t, a.DID, w.post(a, w.home).Head.CID)
		return time.Since(began)
	}
}

func TestOneRefusalOfTheFirstDirectoryDoesNotStopTheFeed(t *testing.T) {
	t.Parallel()
	d, host, other := newDirectory(t), harness.NewHost(t), atptest.NewAccount("other")
	const operations, apart = 400_000, time.Second / 5
	for i := range operations {
		a := &atptest.Account{DID: fmt.Sprintf("did:web:%d.example", i), Key: other.Key}
		d.ops = append(d.ops, operation{Account: a, host: host, at: d.began.Add(time.Duration(i-operations) * apart)})
	}
	var refusals [2]atomic.Int32
	post := withFallback(t, d, &refusals)
	post()
	time.Sleep(30 * time.Second) // in which the budget recovers
	require.Less(t, post(), 2*time.Second)
	for refusals[0].Store(1); refusals[0].Load() > 0; {
		require.Less(t, post(), 3*time.Second)
	}
	require.Less(t, post(), 3*time.Second)
}

// A directory dates an operation before it gives it its seq, so the last need not be the latest.
func TestDirectoriesThatAgreeAreFollowedThoughTheirLastDatesAreOutOfOrder(t *testing.T) {
	t.Parallel()
	d, host := newDirectory(t), harness.NewHost(t)
	var refusals [2]atomic.Int32
	post := withFallback(t, d, &refusals)
	post()
	early, late := atptest.NewAccount("early"), atptest.NewAccount("late")
	d.mu.Lock()
	d.ops = append(d.ops, operation{Account: late, host: host, at: time.Now()}, operation{Account: early, host: host, at: time.Now().Add(-20 * time.Millisecond)})
	d.mu.Unlock()
	post()
	for i := range refusals {
		for refusals[i].Store(1); refusals[i].Load() > 0; {
			post()
		}
		require.Less(t, post(), 5*time.Second)
	}
}
