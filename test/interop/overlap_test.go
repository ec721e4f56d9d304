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

// The reference host erases a deleted account's events, and with them those by which the relay knows its stream.
func TestADeletionThatErasesTheOverlapRepeatsAndLosesNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	relay, host := n.nodes[0], n.hosts[0]
	stays := n.createAccount(t, host, "stays")
	for _, posts := range []int{1, 5} {
		leaves := n.createAccount(t, host, fmt.Sprint("leaves", posts))
		leaves.settle()
		stays.post(fmt.Sprint("before", posts))
		stays.settle()
		for i := range posts {
			leaves.post(fmt.Sprint("last", i))
			leaves.settle()
		}
		relay.Do(t, "hosts", "ban", host.url)
		require.Eventually(t, func() bool {
			return strings.Contains(relay.Metrics(t), "\ndriftwood_ingest_hosts_connected 0\n")
		}, harness.Patience, 50*time.Millisecond)
		token := leaves.mailedToken("delete_account")
		leaves.call("com.atproto.server.deleteAccount", object{"did": leaves.DID, "password": password, "token": token}, nil)
		last := stays.post(fmt.Sprint("after", posts))
		relay.Do(t, "hosts", "unban", host.url)

		n.feed.AwaitStatus(t, leaves.DID, "deleted")
		got, sent := n.feed.AwaitHead(t, stays.DID, last).Of(stays.DID), stays.sent(last).Of(stays.DID)
		require.Equal(t, withoutSyncs(sent), withoutSyncs(got))
		require.LessOrEqual(t, len(got.Of(stays.DID, harness.Sync)), len(sent.Of(stays.DID, harness.Sync)))
	}
}
