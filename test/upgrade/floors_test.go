//go:build upgrade

package upgrade

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The seventh release did not record where a dropped backlog ends.
func TestABacklogThatWasDroppedBeforeTheUpgradeStaysDropped(t *testing.T) {
	t.Parallel()
	const backlogEnd, erasedThrough = 6, 10
	w, host := newWorld(t), harness.NewHost(t)
	var erases atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host.Name})
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "subscribeRepos") || !erases.Load() {
			proxy.ServeHTTP(reply, r)
			return
		}
		conn, _, _, err := ws.UpgradeHTTP(r, reply)
		if err != nil {
			return
		}
		defer conn.Close()
		cursor, _ := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
		for _, e := range host.Sent() {
			if e.Seq > cursor && (e.Seq < backlogEnd || e.Seq > erasedThrough) {
				_ = wsutil.WriteServerBinary(conn, e.Frame)
			}
		}
		_, _, _ = wsutil.ReadClientData(conn) // it answers pings until the relay hangs up
	}))
	t.Cleanup(server.Close)
	address := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	name := strings.TrimPrefix(address, "http://")
	steady, spam, leaves := w.newAuthor("stays", host, address), w.newAuthor("spam", host, address), w.newAuthor("leaves", host, address)

	n := w.startOld(seventh, 1)[0]
	w.post(steady)
	n.Do(t, "hosts", "add", name)
	n.AwaitCursor(t, address, 1)
	n.Do(t, "hosts", "ban", name)
	w.post(spam, spam, spam, spam, spam)
	n.Do(t, "hosts", "drop-backlog", name, "--through", strconv.Itoa(backlogEnd), "--yes")
	n.Do(t, "hosts", "unban", name)
	w.post(leaves, leaves, leaves, leaves)
	n.AwaitCursor(t, address, erasedThrough)
	n.Stop(t)

	w.post(steady)
	erases.Store(true)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	requireUpgraded(t, n)
	history := harness.Subscribe(t, n.URL, 0).AwaitHead(t, steady.DID, steady.Head.Commit.String())
	require.Len(t, history.Of(steady.DID, harness.Commit), 2)
	require.Empty(t, history.Of(spam.DID, harness.Commit))
}
