package launch

import (
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

// cut holds back the bytes that go into a node, out of it, or both.
type cut struct {
	node    *node
	in, out bool
	healed  chan struct{}
	// dialled says, by a connection's ports, whether the node opened it.
	dialled sync.Map
}

// ports tell one loopback connection from another.
type ports struct{ caller, callee int }

// links proxies the traffic between nodes, so that it can be cut without privileges.
// Bytes are held and not dropped: a connection that outlives a cut goes on where it stopped, as TCP would.
type links struct {
	mu   sync.Mutex
	cuts []*cut
}

// isolate cuts a node off until heal is called.
func (l *links) isolate(n *node, in, out bool) (heal func()) {
	c := &cut{node: n, in: in, out: out, healed: make(chan struct{})}
	c.learnSockets()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts = append(slices.Clip(l.cuts), c)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.cuts = slices.DeleteFunc(slices.Clone(l.cuts), func(other *cut) bool { return other == c })
		close(c.healed)
	}
}

// serve passes on the connections that are meant for a node, until the listener closes.
func (l *links) serve(listener net.Listener, to *node) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go l.join(caller, to)
	}
}

func (l *links) join(caller net.Conn, to *node) {
	callee, err := net.Dial("tcp", to.listen)
	if err != nil {
		caller.Close()
		return
	}
	id := ports{caller.RemoteAddr().(*net.TCPAddr).Port, caller.LocalAddr().(*net.TCPAddr).Port}
	// holds reports whether a cut stops the bytes towards the callee, or those back to the caller.
	holds := func(c *cut, towardsCallee bool) bool {
		callerIsCut, calleeIsCut := c.opened(id), c.node == to
		if callerIsCut == calleeIsCut {
			return false
		}
		if calleeIsCut == towardsCallee {
			return c.in
		}
		return c.out
	}
	go l.carry(callee, caller, func(c *cut) bool { return holds(c, true) })
	l.carry(caller, callee, func(c *cut) bool { return holds(c, false) })
}

func (l *links) carry(to, from net.Conn, holds func(*cut) bool) {
	defer to.Close()
	for buffer := make([]byte, 256<<10); ; {
		n, err := from.Read(buffer)
		l.mu.Lock()
		cuts := l.cuts
		l.mu.Unlock()
		for _, c := range cuts {
			if holds(c) {
				<-c.healed
			}
		}
		if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

// opened reports whether the cut's node is the one that opened a connection.
func (c *cut) opened(p ports) bool {
	if _, known := c.dialled.Load(p); !known {
		c.learnSockets()
		c.dialled.LoadOrStore(p, false)
	}
	dialled, _ := c.dialled.Load(p)
	return dialled == true
}

// learnSockets notes which of the machine's sockets the node holds. A node that is down holds none.
func (c *cut) learnSockets() {
	var sockets procfs.NetTCP
	if fs, err := procfs.NewDefaultFS(); err == nil {
		sockets, _ = fs.NetTCP() //nolint:staticcheck // deprecated for its speed, and read only when a link is cut
	}
	var held []string
	if proc, err := c.node.proc(); err == nil {
		held, _ = proc.FileDescriptorTargets()
	}
	slices.Sort(held)
	for _, socket := range sockets {
		_, holds := slices.BinarySearch(held, fmt.Sprintf("socket:[%d]", socket.Inode))
		c.dialled.LoadOrStore(ports{int(socket.LocalPort), int(socket.RemPort)}, holds)
	}
}
