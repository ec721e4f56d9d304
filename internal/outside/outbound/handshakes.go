package outbound

import (
	"context"
	"crypto/tls"
	"net"

	"golang.org/x/sync/semaphore"
)

// handshakes has TLS handshakes take turns on the cores. A lost node leaves thousands of
// hosts to dial, at a millisecond each. If all were runnable at once, live events and
// heartbeats would wait behind them, and this node would be taken for lost as well.
type handshakes struct {
	cores chan struct{}       // holds a token for each handshake that is computing
	entry *semaphore.Weighted // lets one new dial at a time queue for those
}

func newHandshakes(cores int) *handshakes {
	return &handshakes{cores: make(chan struct{}, max(1, cores-1)), entry: semaphore.NewWeighted(1)}
}

// admit waits behind the handshakes that are ready to go on, so that those begun first end first.
func (h *handshakes) admit(ctx context.Context) error {
	if err := h.entry.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.entry.Release(1)
	h.take()
	h.release()
	return nil
}

func (h *handshakes) take()    { h.cores <- struct{}{} }
func (h *handshakes) release() { <-h.cores }

// client makes a handshake, which ends early if conn is closed.
func (h *handshakes) client(conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	wire := &turnTaker{Conn: conn, turns: h}
	secure := tls.Client(wire, config)
	h.take()
	err := secure.Handshake()
	h.release()
	wire.turns = nil
	return secure, err
}

// turnTaker gives up its turn whenever it may wait for the peer.
type turnTaker struct {
	net.Conn
	turns *handshakes // nil after the handshake
}

func (c *turnTaker) Read(p []byte) (int, error) {
	if c.turns != nil {
		c.turns.release()
		defer c.turns.take()
	}
	return c.Conn.Read(p)
}

func (c *turnTaker) Write(p []byte) (int, error) {
	if c.turns != nil {
		c.turns.release()
		defer c.turns.take()
	}
	return c.Conn.Write(p)
}
