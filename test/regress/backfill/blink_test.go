//go:build regress

package backfill

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// Another account's debt has the relay look at the host's debtors only every few seconds.
func TestAReturnHasItsSyncThoughTheHostRestarts(t *testing.T) {
	w := withDefaults(t)
	alice, bob := w.old(5, notes), w.old(5, notes)
	refuse := func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusBadGateway) }
	comeUp := func() (goDown func()) {
		ctx, end := context.WithCancel(t.Context())
		w.on("subscribeRepos", func(answer http.ResponseWriter, r *http.Request) {
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.host.Name}).ServeHTTP(answer, r.WithContext(ctx))
		})
		w.on("getRepo", nil)
		return func() { w.on("subscribeRepos", refuse); end() }
	}
	goDown := comeUp()
	w.keepAll()
	w.requireFirstAnswer(notes)
	alice.write(alice.put(notes, 5))
	w.locked(func() { bob.failing = true })
	bob.unseen(remove(notes, 0))
	bob.sync()
	app := harness.NewMirror(t, "", w.nodes...)
	for i := range 12 {
		time.Sleep(70*time.Second + time.Duration(i)*250*time.Millisecond)
		require.Len(t, app.Messages().Of(alice.DID, "sync"), i)
		w.on("getRepo", refuse)
		alice.pause()
		time.Sleep(100 * time.Millisecond)
		goDown()
		time.Sleep(3 * time.Second)
		goDown = comeUp()
	}
}
