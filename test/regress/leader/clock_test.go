//go:build regress

package leader

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// W6. It is the rest of the world that is shifted here, which the node cannot tell from its own clock being wrong.
func TestALoneNodeWithAWrongClockGoesByTheDirectorys(t *testing.T) {
	for name, shift := range map[string]time.Duration{"slow": 10 * time.Minute, "fast": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			truth := func() time.Time { return time.Now().Add(shift) }
			directory, host := harness.NewDirectory(t), harness.NewHost(t)
			var up atomic.Bool
			relay := harness.StartRelay(t, shifted(t, directory.URL, truth, &up), 1)[0]
			up.Store(true) // as after a power cut, the network comes after the relay

			honest, early := atptest.NewAccount("honest"), atptest.NewAccount("early")
			honest.Now, early.Now = truth, func() time.Time { return truth().Add(30 * time.Minute) }
			directory.Publish(honest.DID, honest.Document(host.URL))
			directory.Publish(early.DID, early.Document(host.URL))
			require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
			host.Send(t, early.Post().Frame(1), nil)
			sent := host.Send(t, honest.Post().Frame(2), nil)
			relay.AwaitCursor(t, host.URL, 2)

			history := harness.Subscribe(t, relay.URL, 0).AwaitHead(t, honest.DID, sent.Head.CID)
			require.Empty(t, history.Of(early.DID))
			require.WithinDuration(t, truth(), firstDate(t, relay), 2*time.Minute)
			harness.Await(t, func() error {
				var health struct{ Warning, Message string }
				err := harness.Call(t, relay.URL, "", "_health", nil, &health)
				if err == nil && !strings.Contains(health.Warning+health.Message, "clock is wrong") {
					err = fmt.Errorf("health says %+v", health)
				}
				return err
			})
		})
	}
}

// shifted serves a directory with another clock, and cuts every connection until it is up.
func shifted(t *testing.T, directory string, now func() time.Time, up *atomic.Bool) string {
	target, err := url.Parse(directory)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", now().UTC().Format(http.TimeFormat))
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func firstDate(t *testing.T, relay *harness.Node) time.Time {
	stream, hangUp, err := dial(t, relay, "/subscribe?cursor=0", harness.Patience)
	require.NoError(t, err)
	defer hangUp()
	for {
		message, err := wsutil.ReadServerText(stream)
		require.NoError(t, err)
		var event struct {
			DID    string
			Micros int64 `json:"time_us"`
		}
		require.NoError(t, json.Unmarshal(message, &event))
		if event.DID != "" {
			return time.UnixMicro(event.Micros)
		}
	}
}
