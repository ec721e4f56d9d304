//go:build regress

package repair

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatIsSetAsideComesFromAHostThatTakesOneSubscription(t *testing.T) {
	w := newRelay(t)
	var open atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) > 1 {
			out.WriteHeader(http.StatusTooManyRequests)
		} else {
			w.host.honest(out, r)
		}
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	a := w.known("writes early")
	a.RotateKey()
	a.post(3)
	time.Sleep(50 * time.Second)
	w.directory.Publish(a.DID, a.Document(w.host.URL))
	a.requireOnlyCommits(4)
}

func TestWhatIsSetAsideComesFromASmallHostWhoseSeqsAreFarApart(t *testing.T) {
	const gap = 200_000
	w := newRelayWithOneSubscription(t)
	a := w.known("writes early")
	a.RotateKey()
	a.post(3)
	w.host.change(func() { w.host.log = append(w.host.log, make([]logged, gap)...) })
	neighbour := w.known("neighbour")
	time.Sleep(50 * time.Second)
	w.directory.Publish(a.DID, a.Document(w.host.URL))
	a.requireOnlyCommits(4)
	neighbour.post(1)
	neighbour.require(commits(2))
}
