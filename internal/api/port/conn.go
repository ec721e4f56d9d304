package port

import (
	"container/list"
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/places"
	"driftwood.example/driftwood/internal/system/work"
)

// conn keeps the methods of a TCP connection, which the edge writes through.
type conn struct {
	gather.Conn
	listener *listener
	client   netip.Prefix
	left     atomic.Bool // it is no longer a request
	slot     atomic.Pointer[files.Slots]
	turn     atomic.Pointer[work.Slot] // at the cores, from its hello to the answer

	timing   sync.Mutex
	deadline time.Time // for reading

	// The listener's lock guards these.
	place    *list.Element
	since    time.Time
	queued   bool // for that turn, which is not its fault
	asking   bool // its request has been read, and not yet answered
	received int
	grew     time.Time          // when it proved to be large
	room     *places.Place      // among the large requests
	giveUp   context.CancelFunc // ends its wait for that
}

// greet makes a TLS handshake wait its turn at the cores. Thousands at once would otherwise hold up the feed and the heartbeats.
func (c *conn) greet() error {
	c.setQueued(true)
	turn, entered := work.EnterUnless(work.Greet, c.hungUp)
	c.setQueued(false)
	if !entered {
		return errHungUp
	}
	c.turn.Store(&turn)
	return nil
}

var errHungUp = errors.New("the client has hung up")

func (c *conn) hungUp() (gone bool) {
	socket, err := c.SyscallConn()
	return err != nil || socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		gone = err == nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE)
	}) != nil || gone
}

func (c *conn) setQueued(queued bool) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.queued = queued
	c.listener.renew(c)
}

// endTurn comes before anything that may wait for the peer.
func (c *conn) endTurn() {
	if turn := c.turn.Load(); turn != nil && c.turn.CompareAndSwap(turn, nil) {
		turn.Leave()
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *conn) releaseSlot() {
	if slots := c.slot.Swap(nil); slots != nil {
		slots.Release()
	}
}

func (c *conn) Close() error {
	c.endTurn()
	defer c.releaseSlot()
	return c.TCPConn.Close()
}

func (c *conn) Read(p []byte) (int, error) {
	c.endTurn()
	n, err := c.TCPConn.Read(p)
	if n > 0 && !c.left.Load() {
		if err := c.charge(n); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.timing.Lock()
	defer c.timing.Unlock()
	c.deadline = deadline
	return c.TCPConn.SetReadDeadline(deadline)
}

// excuse gives back the time spent in line. Otherwise each in a long line would reach its front too late to end.
func (c *conn) excuse(waited time.Duration) {
	c.timing.Lock()
	defer c.timing.Unlock()
	if !c.deadline.IsZero() {
		c.deadline = c.deadline.Add(waited)
		_ = c.TCPConn.SetReadDeadline(c.deadline) // fails only once closed
	}
}

// charge waits for room once a request has proved to be large.
func (c *conn) charge(bytes int) error {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.room != nil { // these are few, and must outlast the retries of those that wait
		c.room.Moved(bytes)
		l.renew(c)
		return nil
	}
	if c.left.Load() {
		return nil
	}
	if c.received += bytes; c.received <= smallBytes {
		return nil
	}
	ctx, giveUp := context.WithTimeout(context.Background(), headerTimeout)
	defer giveUp()
	began := time.Now()
	c.giveUp, c.grew = giveUp, began
	spent := l.lingered(c.client, 0)
	l.mu.Unlock()
	room, err := l.large.TakeAfter(ctx, c.client, spent, func() { c.TCPConn.Close() })
	l.mu.Lock()
	c.room = room
	if c.left.Load() {
		c.endRequest()
		return nil // it has been closed, or spared
	}
	c.excuse(time.Since(began))
	if err != nil {
		c.TCPConn.Close() // or the server would call the part that it has read a bad request
	}
	return err
}
