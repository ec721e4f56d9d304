//go:build regress

package edge

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnUnknownDIDHoldsNoHostWhileAStandInIsDown(t *testing.T) {
	standIn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/export") { // neither directory has a change feed
			http.NotFound(w, r)
			return
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(standIn.Close)
	w := newWorld(t, "--plc-url", standIn.URL)
	neighbour, unknown, feed := w.author(), atptest.NewAccount("unknown"), harness.Subscribe(t, w.relay.URL, 0)
	host := neighbour.host
	neighbour.send(neighbour.Post())
	feed.AwaitHead(t, neighbour.DID, host.Sent().Last().Head.CID)

	host.Send(t, unknown.Post().Frame(neighbour.seq()+1), nil)
	neighbour.Post()
	behindGap := neighbour.Post().Frame(neighbour.seq() + 1)
	head := host.Send(t, behindGap, neighbour.Export(0)).Head
	require.Len(t, feed.AwaitHead(t, neighbour.DID, head.CID).Of(neighbour.DID, harness.Sync), 1)
	w.relay.AwaitCursor(t, host.URL, neighbour.seq())
	require.Empty(t, feed.History().Of(unknown.DID))
}
