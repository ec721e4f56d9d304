package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"

	"driftwood.example/driftwood/internal/system/gather"
)

// gathering is TLS in which each of gRPC's writes is one system call. A packet costs
// both machines far more than its bytes do, and TLS by itself sends one for each 16 KiB.
type gathering struct {
	credentials.TransportCredentials
}

func (g gathering) Clone() credentials.TransportCredentials {
	return gathering{g.TransportCredentials.Clone()}
}

func (g gathering) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return gatherBelow(raw, func(below net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return g.TransportCredentials.ClientHandshake(ctx, authority, below)
	})
}

func (g gathering) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return gatherBelow(raw, g.TransportCredentials.ServerHandshake)
}

func gatherBelow(raw net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (net.Conn, credentials.AuthInfo, error) {
	tcp, isTCP := raw.(*net.TCPConn)
	if !isTCP {
		return handshake(raw)
	}
	below := &gather.Conn{TCPConn: tcp}
	secure, peer, err := handshake(below)
	if err != nil {
		return nil, nil, err
	}
	return gatheredConn{secure, below}, peer, nil
}

type gatheredConn struct {
	net.Conn
	below *gather.Conn
}

func (c gatheredConn) Write(p []byte) (int, error) {
	c.below.Hold()
	n, err := c.Conn.Write(p)
	if unsent := c.below.Send(); unsent != nil {
		return 0, unsent
	}
	return n, err
}

// Close leaves out TLS's last alert, which would wait behind a write that is stuck.
func (c gatheredConn) Close() error { return c.below.Close() }
