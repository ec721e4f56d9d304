//go:build regress

package leader

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"driftwood.example/driftwood/test/harness"
)

// link joins two ends, each named by the address of its proxy.
type link [2]string

func linkOf(a, b string) link { return link{min(a, b), max(a, b)} }

// ports tell one loopback connection from another.
type ports struct{ caller, callee int }

// network puts a proxy before every node and host, so that single links can fail.
type network struct {
	t *testing.T

	mu sync.Mutex
	// carries is the largest piece that passes a bad link. A connection that meets a larger one hangs until the link is mended.
	carries map[link]int
	owners  map[string]int // each node's process

	// The system's table of sockets is slow to read, so that is done only for links that may be bad, and once for many.
	learning sync.Mutex
	callers  map[ports]string
}

func newNetwork(t *testing.T) *network {
	return &network{t: t, carries: map[link]int{}, owners: map[string]int{}, callers: map[ports]string{}}
}

// proxy returns an address that leads to another.
func (n *network) proxy(target string) string {
	addr := harness.FreeAddress(n.t)
	var listener net.Listener
	// A process that is being started can hold the socket that found the port free, until it has loaded its program.
	harness.Await(n.t, func() (err error) { listener, err = net.Listen("tcp", addr); return err })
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
	from := sync.OnceValue(func() string {
		return n.callerOf(ports{caller.RemoteAddr().(*net.TCPAddr).Port, caller.LocalAddr().(*net.TCPAddr).Port})
	})
	blocks := func(size int) bool { return n.hasBadLink(addr) && n.blocks(linkOf(from(), addr), size) }
	done := make(chan struct{}, 2)
	go func() { n.carry(callee, caller, blocks); done <- struct{}{} }()
	go func() { n.carry(caller, callee, blocks); done <- struct{}{} }()
	<-done
}

func (n *network) carry(to, from net.Conn, blocks func(size int) bool) {
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if blocks(size) {
			for blocks(size) && n.t.Context().Err() == nil {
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

func (n *network) hasBadLink(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(n.carries)), func(l link) bool { return slices.Contains(l[:], addr) })
}

// callerOf finds the node whose process opened a connection.
func (n *network) callerOf(conn ports) string {
	n.learning.Lock()
	defer n.learning.Unlock()
	// The table can change while it is read, and a node dials before its start has returned.
	for try := 0; n.callers[conn] == "" && try < 5; try++ {
		time.Sleep(time.Duration(try) * 20 * time.Millisecond)
		n.learnSockets()
	}
	return n.callers[conn]
}

// someCallerOf returns a node that has a connection to a proxy.
func (n *network) someCallerOf(addr string) (caller string) {
	n.learning.Lock()
	defer n.learning.Unlock()
	harness.Await(n.t, func() error {
		n.learnSockets()
		for conn, name := range n.callers {
			if caller = name; conn.callee == int(netip.MustParseAddrPort(addr).Port()) {
				return nil
			}
		}
		return fmt.Errorf("nobody has called %s", addr)
	})
	return caller
}

func (n *network) learnSockets() {
	fs, _ := procfs.NewDefaultFS()
	sockets, _ := fs.NetTCP() //nolint:staticcheck // deprecated only for its speed
	n.mu.Lock()
	owners := maps.Clone(n.owners)
	n.mu.Unlock()
	for name, pid := range owners {
		var held []string
		if process, err := fs.Proc(pid); err == nil {
			held, _ = process.FileDescriptorTargets() // one that is down holds none
		}
		for _, socket := range sockets {
			if slices.Contains(held, fmt.Sprintf("socket:[%d]", socket.Inode)) {
				n.callers[ports{int(socket.LocalPort), int(socket.RemPort)}] = name
			}
		}
	}
}

func (n *network) own(addr string, pid int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.owners[addr] = pid
}

func (n *network) narrow(bytes int, end string, others ...string) {
	n.learning.Lock()
	n.learnSockets() // so that no sound link waits for it
	n.learning.Unlock()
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
