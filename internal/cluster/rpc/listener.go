package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/system/places"
)

const (
	// handshakeTimeout is how long a peer has for TLS and the HTTP/2 preface.
	handshakeTimeout = 20 * time.Second
	// handshakeGrace is how long it is safe from newer connections, which wait in the kernel meanwhile.
	handshakeGrace = 500 * time.Millisecond
)

// doorway bounds the connections that have yet to prove the secret, and closes new ones when
// ctx ends. A gRPC server that stops waits for those that are still in their handshake.
type doorway struct {
	net.Listener
	ctx      context.Context
	places   *places.Places
	unproven sync.Map // what to call after its handshake, by net.Conn
}

// Accept does not wrap the connection, which must stay a *net.TCPConn.
func (d *doorway) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	cut := func() { conn.Close() }
	place, err := d.places.Take(d.ctx, cut)
	if err != nil {
		cut()
		return nil, err
	}
	forget := context.AfterFunc(d.ctx, cut)
	timer := time.AfterFunc(2*handshakeTimeout, func() { forget() })
	d.unproven.Store(conn, func(proven bool) {
		place.Leave()
		if !proven {
			forget()
			timer.Stop()
		}
	})
	return conn, nil
}

// leave follows a connection's handshake.
func (d *doorway) leave(conn net.Conn, proven bool) {
	if done, found := d.unproven.LoadAndDelete(conn); found {
		done.(func(bool))(proven)
	}
}
