package rpc

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
	"driftwood.example/driftwood/internal/cluster/rpc/sealed"
	"driftwood.example/driftwood/internal/system/congestion"
	"driftwood.example/driftwood/internal/system/files"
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
			conn, err := keys.handshake(ctx, raw, sealed.Server, serverPatience)
			if place.Leave(); err == nil {
				keys.bind(n.serveFramed(conn))
			}
		}()
	}
}

// handshake closes the connection if it fails.
func (k *keys) handshake(ctx context.Context, raw net.Conn, side sealed.Side, patience time.Duration) (*sealed.Conn, error) {
	socket := raw.(*net.TCPConn)
	conn, protocol, err := side.Handshake(ctx, socket, k.tls)
	if err == nil && protocol != mux.Protocol {
		err = ErrOldProgram
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	congestion.SuitPeer(socket)
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only once closed
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
		})
	}
	return conn, nil
}
