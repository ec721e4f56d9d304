//go:build regress

package edge

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// ask sends a path as it is, and leaves the connection open.
func ask(t *testing.T, address, path string) (status int) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(8*time.Second)))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: relay\r\n\r\n", path)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer answer.Body.Close()
	return answer.StatusCode
}

func TestIdleConnectionsKeepNoProbeOut(t *testing.T) {
	private := harness.FreeAddress(t)
	newWorld(t, "--metrics-listen", private)
	for range 100 {
		require.Equal(t, http.StatusOK, ask(t, private, "/livez"))
	}
}

// A proxy that hides /admin goes by the decoded path.
func TestAPathThatDecodesToAnotherReachesNoGuard(t *testing.T) {
	w := newWorld(t)
	require.Equal(t, http.StatusUnauthorized, ask(t, w.relay.Listen, "/admin/cluster"))
	for _, path := range []string{"/admin/..%2fx", "/admin/..#x", "/admin/%2e%2e/x", "/admin/a%2F..%2F.%2E", "/admin/cluster%2f..%2f..%2fx"} {
		require.Equal(t, http.StatusNotFound, ask(t, w.relay.Listen, path), path)
	}
}

func TestSlowRequestsFromItsOwnAddressKeepNoLongURLOut(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	part := strings.Repeat("x", 10<<10)
	connects := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		conn, _, _, err := ws.Dial(ctx, "ws://"+w.relay.Listen+"/subscribe?x="+part)
		if err == nil {
			conn.Close()
		}
		return err
	}
	require.NoError(t, connects())
	for range 200 {
		go func() {
			for wait.Sleep(t.Context(), 10*time.Millisecond) {
				if slow, err := net.Dial("tcp", w.relay.Listen); err == nil {
					for _, err = fmt.Fprint(slow, "GET /?x=", part); err == nil && wait.Sleep(t.Context(), 250*time.Millisecond); {
						_, err = fmt.Fprint(slow, part)
					}
					slow.Close()
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	var keptOut error
	for try := 0; try < 5 && keptOut == nil; try++ {
		keptOut = connects()
	}
	testkit.OpenBug(t, "slow requests", keptOut)
}
