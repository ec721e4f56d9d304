package outbound

import (
	"context"
	"crypto/tls"
	"net"

	"driftwood.example/driftwood/internal/system/work"
)

// newDials lets a few at a time queue for the cores. On a busy node a turn comes only every few milliseconds.
const newDials = 16

// admitDial waits behind the handshakes that are ready to go on. So those begun first end
// first, and a lost node's thousands of hosts are dialled as fast as the cores allow.
func (c *Client) admitDial(ctx context.Context) error {
	if err := c.dials.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.dials.Release(1)
	work.Enter(work.Dial).Leave()
	return nil
}

// handshake ends early if conn is closed.
func handshake(conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	wire := &gatedConn{Conn: conn, slot: new(work.Enter(work.Dial))}
	secure := tls.Client(wire, config)
	err := secure.Handshake()
	wire.slot.Leave()
	wire.slot = nil
	// The connection shares these lists and has no more use for them. Parsed, they would double what the collector scans of it.
	state := secure.ConnectionState()
	for _, chain := range append(state.VerifiedChains, state.PeerCertificates) {
		clear(chain)
	}
	return secure, err
}

// gatedConn gives up its slot whenever it may wait for the peer.
type gatedConn struct {
	net.Conn
	slot *work.Slot // nil after the handshake
}

func (c *gatedConn) Read(p []byte) (int, error)  { return c.outside(c.Conn.Read, p) }
func (c *gatedConn) Write(p []byte) (int, error) { return c.outside(c.Conn.Write, p) }

func (c *gatedConn) outside(transfer func([]byte) (int, error), p []byte) (int, error) {
	if c.slot != nil {
		c.slot.Leave()
		defer func() { *c.slot = work.Enter(work.Dial) }()
	}
	return transfer(p)
}
