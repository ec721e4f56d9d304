package rpc

import (
	"context"
	"net"
	"time"
)

// handshakeTimeout is how long a peer has for TLS and the HTTP/2 preface.
const handshakeTimeout = 20 * time.Second

// cuttingListener closes new connections when ctx ends. A gRPC server that stops
// waits for those that are still in their handshake.
type cuttingListener struct {
	net.Listener
	ctx context.Context
}

// Accept does not wrap the connection, since gRPC sets socket options only on a *net.TCPConn.
func (l cuttingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		forget := context.AfterFunc(l.ctx, func() { conn.Close() })
		time.AfterFunc(2*handshakeTimeout, func() { forget() })
	}
	return conn, err
}
