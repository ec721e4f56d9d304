package rpc

import (
	"net"

	"driftwood.example/driftwood/internal/system/gather"
)

// gatheredConn is TLS whose records can go out in one system call. A packet costs
// both machines far more than its bytes do, and TLS by itself sends one for each 16 KiB.
type gatheredConn struct {
	net.Conn
	below *gather.Conn
}

func (c gatheredConn) Hold()         { c.below.Hold() }
func (c gatheredConn) TrySend() bool { return c.below.TrySend() }
func (c gatheredConn) Send() error   { return c.below.Send() }

// Close leaves out TLS's last alert, which would wait behind a write that is stuck.
func (c gatheredConn) Close() error { return c.below.Close() }
