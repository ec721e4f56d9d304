//go:build regress

package record

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// links carries the traffic between real nodes, so that one can be cut off without privileges. It holds bytes back, as TCP would.
type links struct{ current atomic.Pointer[cut] }

type cut struct {
	node   *harness.Node
	pid    int
	mended chan struct{}
}

func (l *links) cut(n *harness.Node) (mend func()) {
	c := &cut{n, n.Pid(), make(chan struct{})}
	l.current.Store(c)
	return func() {
		l.current.Store(nil)
		close(c.mended)
	}
}

// front returns the address that the node is to advertise.
func (l *links) front(t *testing.T, n *harness.Node) string {
	listener, err := net.Listen("tcp", harness.FreeAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go l.join(caller, n)
		}
	}()
	return listener.Addr().String()
}

func (l *links) join(caller net.Conn, n *harness.Node) {
	defer caller.Close()
	callee, err := net.Dial("tcp", n.ClusterAddr)
	if err != nil {
		return
	}
	carry := func(to, from net.Conn) {
		defer to.Close()
		var judged *cut
		for buffer := make([]byte, 1<<16); ; {
			size, err := from.Read(buffer)
			if c := l.current.Load(); c != nil && c != judged {
				if judged = c; c.node == n || hasDialled(c.pid, caller) {
					<-c.mended
				}
			}
			if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
				return
			}
		}
	}
	var both sync.WaitGroup
	both.Go(func() { carry(callee, caller) })
	carry(caller, callee)
	both.Wait()
}

// hasDialled reports whether a process holds the other end of a connection. One that has ended holds none.
func hasDialled(pid int, conn net.Conn) bool {
	const local, inode = 1, 9 // columns
	port := fmt.Sprintf(":%04X", conn.RemoteAddr().(*net.TCPAddr).Port)
	process, _ := procfs.NewProc(pid)
	files, _ := process.FileDescriptorTargets()
	sockets, _ := os.ReadFile("/proc/net/tcp")
	for line := range strings.Lines(string(sockets)) {
		if row := strings.Fields(line); strings.HasSuffix(row[local], port) && slices.Contains(files, "socket:["+row[inode]+"]") {
			return true
		}
	}
	return false
}
