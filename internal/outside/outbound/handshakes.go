package outbound

import (
	"context"
	"crypto/tls"
	"time"

	"driftwood.example/driftwood/internal/system/work"
)

// newDials lets a few at a time queue for the cores. On a busy node a turn comes only every few milliseconds.
const newDials = 64

type urgent struct{}

// Urgently lets a dial pass those that wait to begin.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgent{}, true) }

// admitDial waits behind the handshakes that are ready to go on. So those begun first end
// first, and a lost node's thousands of hosts are dialled as fast as the cores allow.
func (c *Client) admitDial(ctx context.Context) error {
	if ctx.Value(urgent{}) != nil {
		return nil
	}
	if err := c.dials.Acquire(ctx, 1); err != nil {
		return err
	}
	turn := work.Enter(work.Dial)
	c.dials.Release(1) // before Leave, which may wait for the scheduler while the line runs dry
	turn.Leave()
	return nil
}

// streamTLS makes a handshake cheap, since a lost node leaves each of the others thousands to make.
func (c *Client) streamTLS(name string) *tls.Config {
	config := c.tls.Clone()
	// A stream is public, so a post-quantum key exchange would protect nothing.
	config.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
	// Package tls still checks that the server has the certificate's key, and refuses an empty name.
	config.ServerName, config.InsecureSkipVerify = name, name != ""
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.issuers.verify(state.PeerCertificates, name, time.Now())
	}
	return config
}

// handshake ends early if conn is closed.
func handshake(conn *readAheadConn, config *tls.Config) (*tls.Conn, error) {
	wire := &gatedConn{readAheadConn: conn, slot: new(work.Enter(work.Dial))}
	secure := tls.Client(wire, config)
	err := secure.Handshake()
	wire.leave()
	wire.open = true
	// The connection shares this list and has no more use for it. Parsed, it would double what the collector scans of it.
	clear(secure.ConnectionState().PeerCertificates)
	return secure, err
}

// gatedConn holds a slot from each answer in a handshake until it may have to wait for the peer again.
type gatedConn struct {
	*readAheadConn
	slot *work.Slot
	open bool // the handshake is over
}

func (c *gatedConn) leave() {
	if c.slot != nil {
		c.slot.Leave()
		c.slot = nil
	}
}

func (c *gatedConn) Read(p []byte) (int, error) {
	if !c.open && (c.slot == nil || !c.hasUnread()) {
		c.leave()
		defer func() { c.slot = new(work.Enter(work.Dial)) }()
	}
	return c.readAheadConn.Read(p)
}

func (c *gatedConn) Write(p []byte) (int, error) {
	c.leave()
	return c.readAheadConn.Write(p)
}
