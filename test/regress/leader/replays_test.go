//go:build regress

package leader

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// known/09. Stock clients drop a cursor that gets FutureCursor.
func TestAnOldDiskPutsOffALostCursorUntilItHasJumped(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(1))
	w.addAuthors(1)
	n := w.nodes[0]
	saved := w.requireFlow(n)
	resume := n.Pause()
	putBack := w.snapshot(n)
	resume()
	time.Sleep(10 * time.Second)
	lostTime := time.Now().UnixMicro()
	w.requireFlow(n)
	lost := w.requireFlow(n).Last().Seq
	n.Kill()
	putBack()
	w.cut(n.addr, w.directory.URL, w.authors[0].addr)
	w.start(n)
	time.Sleep(20 * time.Second)
	harness.RequireReplay(t, saved, n.Node)
	for _, path := range []string{
		fmt.Sprint("/xrpc/com.atproto.sync.subscribeRepos?cursor=", lost), fmt.Sprint("/subscribe?cursor=", lost), fmt.Sprint("/subscribe?cursor=", lostTime),
	} {
		_, _, _, err := ws.Dial(t.Context(), "ws://"+n.Listen+path)
		require.ErrorIs(t, err, ws.StatusError(http.StatusServiceUnavailable), path)
	}
	w.mend()
	w.awaitHealth(n)
	harness.Subscribe(t, n.URL, lost).AwaitRefusal(t, "OutdatedCursor")
}
