//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
)

// The stream is read again from its start, so commits under former keys are set aside with the new ones.
func TestCommitsOutlastAResetAndACrashWhileTheirSiteIsDown(t *testing.T) {
	for keys := range 3 {
		for _, down := range []time.Duration{4 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(keys, " former keys, for ", down), func(t *testing.T) {
				w := newWorld(t)
				a, site := w.webAccount("waits")
				a.requireOnlyCommits(1)
				for i := range keys {
					a.RotateKey()
					a.post(1)
					a.requireOnlyCommits(2 + i)
				}
				crash := func() {
					time.Sleep(1500 * time.Millisecond)
					w.relay.Kill()
					time.Sleep(5 * time.Second)
					w.relay.Start(t)
					harness.AwaitHealth(t, w.relay)
				}
				site.names.Store(nil)
				w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
					w.host.replace("subscribeRepos", nil)
					r.URL.RawQuery = "cursor=1000000"
					w.host.honest(out, r)
				})
				w.host.change(func() { w.host.cut = w.host.dials })
				a.post(1)
				crash()
				time.Sleep(11 * time.Second)
				a.post(2)
				crash()
				a.post(1)
				time.Sleep(down)
				site.names.Store(w.host)
				w.feed = harness.Subscribe(t, w.relay.URL, 0)
				a.requireOnlyCommits(5 + keys)
			})
		}
	}
}
