//go:build regress

package leader

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// link joins two ends, each named by the address of its proxy.
type link [2]string

func linkOf(a, b string) link { return link{min(a, b), max(a, b)} }

// network puts a proxy before every node and host, so that single links can fail.
type network struct {
	t *testing.T

	mu sync.Mutex
	// carries is the largest piece that passes a bad link. A connection that meets a larger one hangs until the link is mended.
	carries map[link]int
	owners  map[string]int // each node's process
}

func newNetwork(t *testing.T) *network {
	return &network{t: t, carries: map[link]int{}, owners: map[string]int{}}
}

// proxy returns an address that leads to another.
func (n *network) proxy(target string) string {
	addr := harness.FreeAddress(n.t)
	listener, err := net.Listen("tcp", addr)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go n.join(caller, addr, target)
		}
	}()
	return addr
}

func (n *network) join(caller net.Conn, addr, target string) {
	defer caller.Close()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	l, done := linkOf(n.callerOf(caller), addr), make(chan struct{}, 2)
	go func() { n.carry(callee, caller, l); done <- struct{}{} }()
	go func() { n.carry(caller, callee, l); done <- struct{}{} }()
	<-done
}

func (n *network) carry(to, from net.Conn, l link) {
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if n.blocks(l, size) {
			for n.blocks(l, size) && n.t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			return
		}
		if _, failed := to.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (n *network) blocks(l link, size int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit, bad := n.carries[l]
	return bad && size > limit
}

// callerOf finds the node whose process holds the other end of a connection.
func (n *network) callerOf(conn net.Conn) string {
	fs, _ := procfs.NewDefaultFS()
	from, to := conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port
	for range 20 { // the table of sockets can change while it is read, and a node dials before its start has returned
		sockets, _ := fs.NetTCP() //nolint:staticcheck // deprecated only for its speed
		for _, socket := range sockets {
			if int(socket.LocalPort) == from && int(socket.RemPort) == to {
				if owner := n.ownerOf(socket.Inode); owner != "" {
					return owner
				}
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return ""
}

func (n *network) ownerOf(inode uint64) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, pid := range n.owners {
		if process, err := procfs.NewProc(pid); err == nil {
			if held, _ := process.FileDescriptorTargets(); slices.Contains(held, fmt.Sprintf("socket:[%d]", inode)) {
				return name
			}
		}
	}
	return ""
}

func (n *network) own(addr string, pid int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.owners[addr] = pid
}

func (n *network) narrow(bytes int, end string, others ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, other := range others {
		n.carries[linkOf(end, other)] = bytes
	}
}

func (n *network) cut(end string, others ...string) { n.narrow(-1, end, others...) }

func (n *network) mend() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.carries)
}
