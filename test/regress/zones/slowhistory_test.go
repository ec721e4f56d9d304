//go:build regress

package zones

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

type tally struct{ atomic.Int64 }

func (t *tally) Write(p []byte) (int, error) {
	t.Add(int64(len(p)))
	return len(p), nil
}

// History gets what the feed leaves, which can be little. A limit on each connection stands in for that, since
// simulated sockets are not paced.
func TestReplaysGoOnWhileHistoryComesSlowly(t *testing.T) {
	const replays, backlog = 40, 20_000
	load.Run(t, fmt.Sprintf(`
network: {hosts: 10, accounts: 300}
load: {backlog: %d, rate: 5, duration: 55s, frame_bytes: 5000}
relay:
  flags: [--plc-unlimited, --memory=2GiB]
  nodes: [{count: 1, roles: [edge]}, {count: 3, roles: [ingest, store, sequencer]}]
consumers: [{name: live}]
expect: {replays: 1, p99: 0s}
`, backlog), func(w *load.World) {
		edge := w.Nodes[0]
		w.Strike("the edge restarts, and so has nothing at hand", true, func() {
			edge.Kill()
			edge.Start(t)
			harness.AwaitHealth(t, edge)
		})
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 500_000}, harness.Addresses(w.Nodes[1:]...), harness.Addresses(edge))
		var got tally
		for i := range replays {
			conn, _, _, err := ws.Dial(t.Context(), fmt.Sprintf("ws://%s/xrpc/com.atproto.sync.subscribeRepos?cursor=%d", edge.Listen, 1+i*backlog/replays))
			require.NoError(t, err)
			defer conn.Close()
			go io.Copy(&got, conn) //nolint:errcheck // it ends with the connection
		}
		time.Sleep(45 * time.Second)
		assert.Zero(t, strings.Count(edge.Output(), "cannot read the log"))
		assert.Greater(t, got.Load(), int64(15*500_000), "pieces go on coming once the first have timed out")
		harness.Mend(t)
	})
}
