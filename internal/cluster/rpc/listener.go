package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
	"driftwood.example/driftwood/internal/system/congestion"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/places"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// handshakeTimeout is how long a peer has for TLS.
	handshakeTimeout = 20 * time.Second
	// handshakeGrace is how long it is safe from newer connections, which wait in the kernel meanwhile.
	handshakeGrace = 500 * time.Millisecond
	// acceptPause follows a failure that may pass, such as a lack of file descriptors.
	acceptPause = 50 * time.Millisecond
	// oldProtocol is that of the releases before the sixth. It is offered only so that such a node proves the secret before it is refused.
	oldProtocol = "h2"
)

// accept bounds the connections that have yet to prove the secret. It ends with the listener.
func (n *Network) accept(listener net.Listener) {
	unproven := places.New(files.Shares().Handshakes, handshakeGrace)
	for {
		raw, err := listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !wait.Sleep(n.open, acceptPause) {
				return
			}
			continue
		}
		place, err := unproven.Take(n.open, func() { raw.Close() })
		if err != nil {
			raw.Close()
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(n.open, handshakeTimeout)
			defer cancel()
			keys := n.keys.Load()
			conn, err := keys.handshake(ctx, raw, tls.Server)
			place.Leave()
			if err == nil {
				keys.bind(n.serveFramed(conn))
			}
		}()
	}
}

// handshake closes the connection if it fails.
func (k *keys) handshake(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (gatheredConn, error) {
	below := &gather.Conn{TCPConn: raw.(*net.TCPConn)}
	secure := side(below, k.tls)
	err := secure.HandshakeContext(ctx)
	if err == nil && secure.ConnectionState().NegotiatedProtocol != mux.Protocol {
		err = ErrOldProgram
	}
	if err != nil {
		raw.Close()
	} else {
		congestion.SuitPeer(below.TCPConn)
	}
	return gatheredConn{secure, below}, err
}
