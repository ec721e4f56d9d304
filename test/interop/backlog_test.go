//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestTheReferenceHostTellsWhereItsBacklogEnds(t *testing.T) {
	const window = 8 * time.Second
	t.Parallel()
	n := startNetwork(t, 1, fmt.Sprint("WINDOW_MS=", window.Milliseconds()))
	relay, host := n.nodes[0], n.hosts[0]
	s := n.createAccount(t, host, "flood")
	s.settle()
	for round, expiry := range []time.Duration{0, window} {
		relay.Do(t, "hosts", "ban", host.url)
		require.Eventually(t, func() bool { return strings.Contains(relay.Metrics(t), "\ndriftwood_ingest_hosts_connected 0\n") }, harness.Patience, 50*time.Millisecond)
		var last string
		for i := range 20 {
			last = s.post(fmt.Sprint("flood", round, "-", i))
		}
		newest := s.sent(last).Last().Seq
		time.Sleep(expiry)
		require.Contains(t, relay.Do(t, "hosts", "drop-backlog", host.url, "--yes"), fmt.Sprintf("through seq %d\n", newest))

		before := len(n.feed.History().Of(s.DID, harness.Commit))
		later := s.post(fmt.Sprint("later", round))
		relay.Do(t, "hosts", "unban", host.url)
		history := n.feed.AwaitHead(t, s.DID, later)
		require.LessOrEqual(t, len(history.Of(s.DID, harness.Commit)), before+1, "the flood was relayed")
		require.NoError(t, history.Check())
	}
}
