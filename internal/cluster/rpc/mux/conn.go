// Package mux carries many calls, each a run of messages either way, over one connection. A message is written by the
// goroutine that sends it, in one system call, and is read straight into its own memory. So it costs
// one wake-up at the receiver and none at the sender. It does no dialling, encryption or encoding.
package mux

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// pingAfter is the silence after which the peer must show that it is there.
	pingAfter = 5 * time.Second
	// While a long message comes in, its sender hears of that each reassureAfter. So it can tell a narrow link from a dead one.
	reassureAfter = 100 * time.Millisecond
	// idleAfter is how long the dialling end keeps a connection that has no calls.
	idleAfter = time.Minute
	// idleWorkers keep their stacks from call to call.
	idleWorkers = 8
	// recordSize is that of TLS.
	recordSize = 16 << 10
)

var (
	// ErrClosed means that a call was not begun, since the connection had ended.
	ErrClosed = errors.New("the connection has ended")
	errSilent = errors.New("the peer does not answer pings")
)

// Socket is a connection that can keep what is written, and then send it all.
type Socket interface {
	io.ReadWriteCloser
	// Hold makes Write keep its bytes, and so never wait.
	Hold()
	// TrySend sends what it can without waiting, and reports whether that was all. If not, Send must follow.
	TrySend() bool
	Send() error
}

// Conn is one end of a connection. It is safe for concurrent use.
type Conn struct {
	socket Socket
	meter  Meter
	open   context.Context
	end    context.CancelFunc
	reads  atomic.Uint64
	// reassured belongs to the goroutine that reads.
	reassured time.Time

	// Whoever has put the token in turn may use out.
	turn chan struct{}
	out  *bufio.Writer

	serve   func(*Call)
	waiting chan *Call // for idle workers
	idle    atomic.Int32

	mu     sync.Mutex
	calls  map[uint64]*Call // nil once it has ended
	opened uint64
}

// New takes over a socket. Serve is nil at the end that dialled. At the other it is given each call, and must end it.
// Patience is how long the answer to a ping may take.
func New(socket Socket, patience time.Duration, meter Meter, serve func(*Call)) *Conn {
	c := &Conn{
		socket: socket, meter: meter, turn: make(chan struct{}, 1), out: bufio.NewWriterSize(socket, recordSize),
		serve: serve, waiting: make(chan *Call), calls: map[uint64]*Call{},
	}
	c.open, c.end = context.WithCancel(context.Background())
	go func() {
		c.fail(c.readFrames())
		meter.Ended()
	}()
	go func() { c.fail(c.watch(patience)) }()
	return c
}

// Context ends with the connection.
func (c *Conn) Context() context.Context { return c.open }

// Reads rises whenever something comes from the peer.
func (c *Conn) Reads() uint64 { return c.reads.Load() }

// Close ends the connection and its calls.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

func (c *Conn) fail(cause error) {
	defer c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.end()
	for _, call := range c.calls {
		call.finish(cause)
	}
	c.calls = nil
}

func (c *Conn) watch(patience time.Duration) error {
	var opened, reads uint64
	for used := time.Now(); wait.Sleep(c.open, pingAfter); reads = c.Reads() {
		if c.Reads() == reads {
			go c.tell(header{kind: kindPing}, nil)
			if wait.Sleep(c.open, patience) && c.Reads() == reads {
				return errSilent
			}
		}
		c.mu.Lock()
		if len(c.calls) > 0 || c.opened != opened || c.serve != nil {
			opened, used = c.opened, time.Now()
		} else if time.Since(used) > idleAfter {
			c.end()
			c.calls = nil
		}
		c.mu.Unlock()
	}
	return net.ErrClosed
}

// put adds a frame whose body is the next h.length bytes of parts. It needs the turn.
func (c *Conn) put(h header, parts [][]byte) (rest [][]byte) {
	_, _ = c.out.Write(h.appendTo(c.out.AvailableBuffer())) // Flush tells of any error
	for left := int(h.length); left > 0; {
		n := min(left, len(parts[0]))
		_, _ = c.out.Write(parts[0][:n])
		if left, parts[0] = left-n, parts[0][n:]; len(parts[0]) == 0 {
			parts = parts[1:]
		}
	}
	return parts
}

// flush gives up the turn once the kernel has the frames. It does not wait for that.
func (c *Conn) flush() {
	err := c.out.Flush()
	if err == nil && c.socket.TrySend() {
		<-c.turn
		return
	}
	go func() {
		if err = errors.Join(err, c.socket.Send()); err != nil {
			c.fail(err)
		}
		<-c.turn
	}()
}

// tell sends a frame that is no part of a message, unless the connection ends first.
func (c *Conn) tell(h header, body []byte) {
	if wait.Send(c.open, c.turn, struct{}{}) {
		c.socket.Hold()
		h.length = uint32(min(len(body), maxBody))
		c.put(h, [][]byte{body})
		c.flush()
	}
}
