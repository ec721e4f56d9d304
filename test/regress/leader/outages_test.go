//go:build regress

package leader

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// behind serves a directory or a host through a function that may spoil the answer.
func behind(t *testing.T, server string, spoil func(http.ResponseWriter, *http.Request)) string {
	target, err := url.Parse(server)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error { r.Header.Del("Date"); return nil } // the front adds its own
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		spoil(w, r)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return strings.Replace(front.URL, "127.0.0.1", "localhost", 1)
}

type spoiler = func(http.ResponseWriter, *http.Request)

func sound(http.ResponseWriter, *http.Request)        {}
func dateless(w http.ResponseWriter, _ *http.Request) { w.Header()["Date"] = nil }
func refusing(http.ResponseWriter, *http.Request)     { panic(http.ErrAbortHandler) }
func hanging(w http.ResponseWriter, r *http.Request)  { <-r.Context().Done(); refusing(w, r) }

func TestAfterAPowerCutTheRelayNeedsOneVoiceFromOutsideAndNoOperator(t *testing.T) {
	harness.NeedsSimulation(t)
	const flow = "--directory-outage=flow"
	for name, c := range map[string]struct {
		always, directory, host spoiler // the directory's habit, and both faults; a nil host is none
		waits                   bool
	}{
		"the directory refuses":                       {sound, refusing, sound, false},
		"the directory hangs":                         {sound, hanging, sound, false},
		"the host is away":                            {sound, sound, hanging, false},
		"both are away":                               {sound, hanging, refusing, true},
		"the directory never has a date":              {dateless, sound, sound, false},
		"no host":                                     {sound, sound, nil, false},
		"no host, and the directory is away":          {sound, refusing, nil, true},
		"no host, and the directory never has a date": {dateless, sound, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			harness.OnBothShapes(t, func(t *testing.T, count int) {
				var outage atomic.Bool
				inOutage := func(habit, fault spoiler) spoiler {
					return func(w http.ResponseWriter, r *http.Request) {
						if habit(w, r); outage.Load() {
							fault(w, r)
						}
					}
				}
				directory, host, alice := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("alice")
				hostURL := behind(t, host.URL, inOutage(sound, c.host))
				directory.Publish(alice.DID, alice.Document(hostURL))
				nodes := harness.StartRelay(t, behind(t, directory.URL, inOutage(c.always, c.directory)), count, flow)
				post := func() {
					sent := host.Send(t, alice.Post().Frame(host.Sent().Last().Seq+1), nil)
					require.NoError(t, harness.Subscribe(t, nodes[0].URL, 0).AwaitHead(t, alice.DID, sent.Head.CID).Check())
				}
				if c.host != nil {
					require.NoError(t, nodes[0].RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
					post()
				}
				for _, n := range nodes {
					n.CutPower(t)
				}
				outage.Store(true)
				time.Sleep(time.Hour)
				for _, n := range nodes {
					n.Start(t, flow)
				}
				if c.waits {
					awaitElected(t, nodes...)
					time.Sleep(20 * time.Second)
					outage.Store(false)
				}
				began := time.Now()
				harness.Await(t, func() error { _, err := nodes[0].Cluster(t.Context()); return err })
				require.Less(t, time.Since(began), 10*time.Second)
				outage.Store(false)
				harness.AwaitHealth(t, nodes...)
				if c.host != nil {
					post()
				}
			})
		})
	}
}

// Each check of the time takes a trip to the directory, for which the host's stream stands still.
func TestAnAccountWithFutureRevsDelaysNoOtherOnItsHost(t *testing.T) {
	harness.NeedsSimulation(t)
	const slowly = time.Second
	directory, host := harness.NewDirectory(t), harness.NewHost(t)
	honest, early := atptest.NewAccount("honest"), atptest.NewAccount("early")
	early.Now = func() time.Time { return time.Now().Add(time.Hour) }
	directory.Publish(honest.DID, honest.Document(host.URL))
	directory.Publish(early.DID, early.Document(host.URL))
	relay := harness.StartRelay(t, behind(t, directory.URL, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			time.Sleep(slowly)
		}
	}), 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	feed := harness.Subscribe(t, relay.URL, 0)
	for i := range int64(10) {
		host.Send(t, early.Post().Frame(2*i+1), nil)
		began, sent := time.Now(), host.Send(t, honest.Post().Frame(2*i+2), nil)
		require.Empty(t, feed.AwaitHead(t, honest.DID, sent.Head.CID).Of(early.DID))
		if i > 0 {
			require.Less(t, time.Since(began), slowly/2)
		}
		time.Sleep(2 * time.Second)
	}
}
