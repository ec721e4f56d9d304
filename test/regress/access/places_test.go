//go:build regress

package access

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/test/harness"
)

func (w *world) dial(n *harness.Node, query string) *net.TCPConn {
	conn, _, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+repos+"?"+query)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	return conn.(*net.TCPConn)
}

// deafen has a socket drop every packet that it gets, as if its link were gone.
func deafen(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	require.NoError(t, err)
}

func TestConsumersWhoseLinkBrokeGetTheirPlacesBack(t *testing.T) {
	harness.NeedsReal(t, "it needs the kernel's TCP")
	const connections = 10
	w := newWorld(t, 3, "DRIFTWOOD_PLC_UNLIMITED=false")
	key := w.key("ten", "--connections", "10")
	var conns []*net.TCPConn
	for range connections {
		conns = append(conns, w.dial(w.nodes[0], "key="+key))
		go io.Copy(io.Discard, conns[len(conns)-1]) //nolint:errcheck // it ends with the test
	}
	for _, conn := range conns[1:] {
		deafen(t, conn)
	}
	w.write(1)
	harness.Await(t, func() error { return w.admits(w.nodes[1], key) })
	time.Sleep(3 * time.Second) // for the others' turn
	for i := range connections - 1 {
		w.subscribe(w.nodes[i%3], "key="+key)
	}
	for _, n := range w.nodes {
		require.Error(t, w.admits(n, key), "the sound one keeps its place")
	}
}

func (w *world) admits(n *harness.Node, key string) error {
	if got := w.get(n, repos, key); got.status != http.StatusUpgradeRequired {
		return errors.New(got.body)
	}
	return nil
}

func TestAConnectionThatIsOverOrFullGivesWayToANewOne(t *testing.T) {
	for name, query := range map[string]string{"over": "cursor=999999", "full": ""} {
		t.Run(name, func(t *testing.T) {
			w := simulated(t, 1, "DRIFTWOOD_MAX_PER_ADDRESS=1")
			n := w.nodes[0]
			for range 3 {
				old := w.dial(n, query) // which never reads
				require.Error(t, w.admits(n, ""))
				w.writeSized(40, 500_000)
				time.Sleep(35 * time.Second)
				require.NoError(t, w.admits(n, ""))
				time.Sleep(6 * time.Second)
				_, err := old.Write(ws.CompiledPing)
				require.Error(t, err, "or an address could pile them up")
			}
		})
	}
}
