package launch

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// cut holds back the bytes that go into some nodes from the others, out of them, or both, until it is healed.
type cut struct {
	nodes   []*node
	in, out bool
	// peers, if there are any, are the only others whose links it touches.
	peers []*node
	// arrival, if it is set, delays bytes instead: it says when those that are sent now arrive, through a small window.
	arrival func(now time.Time, size int, inwards bool) time.Time
	// longer, if it is set, only lengthens their way.
	longer time.Duration
	healed chan struct{}
}

func (c *cut) touches(from, to *node) (touched, inwards bool) {
	inwards, other := slices.Contains(c.nodes, to), to
	if inwards {
		other = from
	}
	crosses := inwards != slices.Contains(c.nodes, from) && (c.peers == nil || slices.Contains(c.peers, other))
	return crosses && (inwards && c.in || !inwards && c.out), inwards
}

// links proxies the traffic between nodes, so that it can be cut, slowed and counted without privileges.
// Bytes are held and not dropped: a connection that outlives a cut goes on where it stopped, as TCP would.
type links struct {
	nodes []*node
	zoned bool
	// crossed is the bytes that have gone between zones, with their packets' headers.
	crossed atomic.Int64

	mu   sync.Mutex
	cuts []*cut

	callersMu sync.Mutex
	holders   map[string]*node
	looked    time.Time
}

// add makes a cut, until heal is called.
func (l *links) add(c *cut) (heal func()) {
	c.healed = make(chan struct{})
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
	opened := time.Now()
	from := sync.OnceValue(func() *node { return l.callerOf(caller, opened) })
	go from() // or every link would stand still for it as the first cut began
	go l.carry(callee, caller, l.zoned, func() (_, _ *node) { return from(), to })
	l.carry(caller, callee, l.zoned, func() (_, _ *node) { return to, from() })
}

type packet struct {
	data    []byte
	arrival time.Time
	// windowed is unset on a way that is only long, which TCP fills.
	windowed bool
}

// carry waits for a connection's ends only when they matter, since finding them takes a read of all the nodes' open files.
func (l *links) carry(to, from net.Conn, zoned bool, ends func() (from, to *node)) {
	packets, window := make(chan packet, longWay), make(chan struct{}, inFlight)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.arrival))
			if _, err := to.Write(p.data); err != nil {
				to.Close() // which ends the other direction, and so this one
			}
			if p.windowed {
				<-window
			}
		}
	}()
	for buffer := make([]byte, segment); ; {
		n, err := from.Read(buffer)
		l.mu.Lock()
		cuts := l.cuts
		l.mu.Unlock()
		p := packet{bytes.Clone(buffer[:n]), time.Now(), true}
		if zoned || len(cuts) > 0 {
			sender, receiver := ends()
			l.route(&p, sender, receiver, cuts)
		}
		if p.windowed {
			window <- struct{}{}
		}
		packets <- p
		if err != nil {
			return
		}
	}
}

// route gives a packet its time of arrival, and returns once no cut holds it.
func (l *links) route(p *packet, from, to *node, cuts []*cut) {
	var way time.Duration
	if from != nil && to != nil && from.group.Zone != to.group.Zone {
		way = max(from.group.RoundTrip, to.group.RoundTrip) / 2
		l.crossed.Add(int64(onTheWire(len(p.data))))
	}
	shaped := false
	for _, c := range cuts {
		switch touched, inwards := c.touches(from, to); {
		case !touched:
		case c.longer > 0:
			way += c.longer
		case c.arrival != nil:
			p.arrival, shaped = c.arrival(p.arrival, len(p.data), inwards), true
		default:
			<-c.healed
		}
	}
	p.arrival, p.windowed = p.arrival.Add(way), shaped || way == 0
}

// callerOf returns the node that opened a connection, or nil if that has ended. One look serves all that are older.
func (l *links) callerOf(conn net.Conn, opened time.Time) *node {
	socket := fmt.Sprintf("socket:[%d]", inodeOf(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)))
	l.callersMu.Lock()
	defer l.callersMu.Unlock()
	if l.holders[socket] == nil && l.looked.Before(opened) {
		l.looked = time.Now()
		l.holders = filesOf(l.nodes)
	}
	return l.holders[socket]
}

// filesOf gives the node that holds each open file. One that is down holds none.
func filesOf(nodes []*node) map[string]*node {
	holders := map[string]*node{}
	for _, n := range nodes {
		if proc, err := n.proc(); err == nil {
			held, _ := proc.FileDescriptorTargets()
			for _, target := range held {
				holders[target] = n
			}
		}
	}
	return holders
}
