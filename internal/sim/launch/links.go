package launch

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// cut holds back the bytes that go into a node, out of it, or both, until it is healed.
type cut struct {
	node    *node
	in, out bool
	// peers, if there are any, are the only nodes whose links it touches. It then leaves alone those that they opened.
	peers []*node
	// arrival, if it is set, delays bytes instead: it says when those that are sent now arrive.
	arrival func(now time.Time, size int, inwards bool) time.Time
	healed  chan struct{}
	// dialled says, by a connection's ports, whether the node opened it.
	dialled sync.Map
}

// ports tell one loopback connection from another.
type ports struct{ caller, callee int }

// links proxies the traffic between nodes, so that it can be cut or slowed without privileges.
// Bytes are held and not dropped: a connection that outlives a cut goes on where it stopped, as TCP would.
type links struct {
	mu   sync.Mutex
	cuts []*cut
}

// add makes a cut, until heal is called.
func (l *links) add(c *cut) (heal func()) {
	c.healed = make(chan struct{})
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
	// touches reports whether a cut acts on the bytes towards the callee, or on those back to the caller.
	touches := func(c *cut, towardsCallee bool) (touched, inwards bool) {
		callerIsCut, calleeIsCut := c.opened(id), c.node == to
		if callerIsCut == calleeIsCut || c.peers != nil && !slices.Contains(c.peers, to) {
			return false, false
		}
		inwards = calleeIsCut == towardsCallee
		return inwards && c.in || !inwards && c.out, inwards
	}
	go l.carry(callee, caller, func(c *cut) (bool, bool) { return touches(c, true) })
	l.carry(caller, callee, func(c *cut) (bool, bool) { return touches(c, false) })
}

type packet struct {
	data    []byte
	arrival time.Time
}

func (l *links) carry(to, from net.Conn, touches func(*cut) (touched, inwards bool)) {
	packets := make(chan packet, inFlight-1)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.arrival))
			if _, err := to.Write(p.data); err != nil {
				to.Close() // which ends the other direction, and so this one
			}
		}
	}()
	for buffer := make([]byte, segment); ; {
		n, err := from.Read(buffer)
		l.mu.Lock()
		cuts := l.cuts
		l.mu.Unlock()
		p := packet{bytes.Clone(buffer[:n]), time.Now()}
		for _, c := range cuts {
			switch touched, inwards := touches(c); {
			case touched && c.arrival != nil:
				p.arrival = c.arrival(p.arrival, n, inwards)
			case touched:
				<-c.healed
			}
		}
		packets <- p
		if err != nil {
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
