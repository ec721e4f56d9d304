//go:build regress

package directory

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnExpiredIdentityServesWhileItIsRenewed(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	d, a := newDirectory(t), atptest.NewAccount("author")
	w := &world{directory: d, t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
	var delay, asked atomic.Int64
	slow := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, a.DID) {
			asked.Add(1)
			time.Sleep(time.Duration(delay.Load()))
		}
		d.ServeHTTP(out, r)
	}))
	t.Cleanup(slow.Close)
	w.publishAgo(a, w.home, 48*time.Hour)
	d.publish(atptest.NewAccount("later"), w.home)
	w.nodes = harness.StartRelay(t, slow.URL, 1)
	w.nodes[0].Do(t, "hosts", "add", w.home.Name)
	w.awaitHead(a, w.post(a, w.home))
	harness.Leap(t, model.IdentityLifetime+time.Hour, model.IdentityLifetime, w.nodes...)
	time.Sleep(time.Minute)

	delay.Store(int64(8 * time.Second))
	for _, renewals := range []int64{1, 0} {
		began, before := time.Now(), asked.Load()
		w.awaitHead(a, w.post(a, w.home))
		require.Less(t, time.Since(began), 2*time.Second)
		time.Sleep(15 * time.Minute)
		require.Equal(t, renewals, asked.Load()-before)
	}
}
