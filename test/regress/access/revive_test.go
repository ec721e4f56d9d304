//go:build regress

package access

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/test/harness"
)

func TestALapsedConnectionThatRevivesDoesNotEndItsSuccessor(t *testing.T) {
	for name, at := range map[string][2]int{"from the first node": {0, 1}, "to the first node": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsReal(t, "it needs the kernel's TCP")
			w := newWorld(t, 3, "DRIFTWOOD_PLC_UNLIMITED=false")
			key := w.key("one", "--connections", "1")
			old := w.dial(w.nodes[at[0]], "key="+key)
			go io.Copy(io.Discard, old) //nolint:errcheck // it ends with the test
			deafen(t, old)
			w.write(1)
			harness.Await(t, func() error { return w.admits(w.nodes[at[1]], key) })
			time.Sleep(time.Second)
			successor := w.subscribe(w.nodes[at[1]], "key="+key)
			raw, err := old.SyscallConn()
			require.NoError(t, err)
			require.NoError(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }))
			require.NoError(t, err)
			w.chatter(25 * time.Second)
			successor.mu.Lock()
			defer successor.mu.Unlock()
			require.Empty(t, successor.ending)
		})
	}
}
