package blackbox

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestADeposedLeaderGivesNoOldAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	w.flow(nodes...)
	state, err := nodes[0].Cluster(t.Context())
	require.NoError(t, err)
	var leader, other *harness.Node
	for _, n := range nodes {
		if n.ClusterAddr == state.Leader {
			leader = n
		} else {
			other = n
		}
	}

	resume := leader.Pause()
	culprit := w.authors[0].DID
	harness.Await(t, func() error {
		_, err := other.Try(t, "accounts", "takedown", culprit)
		return err
	})
	// These wait in its sockets, and race with the news of the election.
	var waiting []net.Conn
	for range 50 {
		conn, err := net.Dial("tcp", leader.Listen)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = fmt.Fprintf(conn, "GET /xrpc/com.atproto.sync.getRepoStatus?did=%s HTTP/1.0\r\n\r\n", culprit)
		require.NoError(t, err)
		waiting = append(waiting, conn)
	}
	resume()

	for _, conn := range waiting {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable {
			require.Contains(t, string(answer), "takendown")
		}
	}
}
