// Package rpc carries typed calls between nodes, over gRPC with mutual TLS
// derived from the cluster secret. A call to the node's own address goes
// straight to the handler and is not copied, so neither side may modify a
// message once it is sent.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/places"
)

// Lane is a separate connection, so that bulk data never delays a heartbeat.
type Lane uint8

const (
	Control Lane = iota // small and urgent
	Live                // on the path of new events
	Bulk                // history, repair and snapshots
)

const (
	window      = 16 << 20
	writeBuffer = 2 * gather.Size
	readBuffer  = 0 // TLS has one already, and another costs a copy
	// callWorkers keep their stacks from call to call. Calls beyond them get new goroutines.
	callWorkers = 256
)

// Network is one node's end of all its calls. It is safe for concurrent use.
type Network struct {
	self     string
	creds    credentials.TransportCredentials // nil for a lone node
	server   *grpc.Server
	cutNew   context.CancelFunc // closes the connections that the server has yet to take over
	handlers sync.Map           // method name to handler
	signs    atomic.Pointer[Signs]

	mu     sync.Mutex
	conns  map[route]*grpc.ClientConn
	closed bool
}

type route struct {
	addr string
	lane Lane
}

// handler serves one method: local is its typed function, remote the same over gRPC.
type handler struct {
	local  any
	remote func(grpc.ServerStream) error
}

// LoneAddr is the address of a node that has no cluster port.
const LoneAddr = "local"

// NewLone returns a network that reaches only its own handlers.
func NewLone() *Network { return &Network{self: LoneAddr} }

// New serves calls on listener, which others reach at self.
// While the secret is being rotated, previous is the one before it.
func New(listener net.Listener, self, secret string, previous ...string) (*Network, error) {
	config, err := tlsConfig(append([]string{secret}, previous...)...)
	if err != nil {
		return nil, err
	}
	n := &Network{self: self, creds: gathering{credentials.NewTLS(config)}, conns: map[route]*grpc.ClientConn{}}
	open, cut := context.WithCancel(context.Background())
	n.cutNew = cut
	door := &doorway{Listener: listener, ctx: open, places: places.New(files.Shares().Handshakes, handshakeGrace)}
	n.server = grpc.NewServer(
		grpc.Creds(admitting{n.creds, door}),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.ForceServerCodecV2(wireCodec{}),
		grpc.UnknownServiceHandler(n.dispatch),
		grpc.NumStreamWorkers(callWorkers),
		grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.ReadBufferSize(readBuffer), grpc.WriteBufferSize(writeBuffer),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	go func() { _ = n.server.Serve(door) }() // ends with Close
	return n, nil
}

// Addr is where other nodes reach this one.
func (n *Network) Addr() string { return n.self }

// Close ends every call and connection.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	for _, conn := range n.conns {
		conn.Close()
	}
	if n.server != nil {
		n.cutNew()
		n.server.Stop()
	}
}

func (n *Network) handler(name string) (handler, error) {
	h, ok := n.handlers.Load(name)
	if !ok {
		return handler{}, fmt.Errorf("%w: %s does not serve %s", ErrUnreachable, n.self, name)
	}
	return h.(handler), nil
}

const service = "/driftwood.v1/"

func (n *Network) dispatch(_ any, stream grpc.ServerStream) error {
	path, _ := grpc.MethodFromServerStream(stream)
	h, err := n.handler(path[min(len(service), len(path)):])
	if err == nil {
		err = h.remote(n.listenTo(stream))
	}
	return toStatus(err)
}

func (n *Network) conn(addr string, lane Lane) (*grpc.ClientConn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed || n.creds == nil {
		return nil, fmt.Errorf("%w: %s: this node has no open cluster port", ErrUnreachable, addr)
	}
	if conn := n.conns[route{addr, lane}]; conn != nil {
		return conn, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(n.creds),
		grpc.WithContextDialer(n.dial),
		grpc.WithDisableRetry(),
		grpc.WithUserAgent(n.self),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wireCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithReadBufferSize(readBuffer), grpc.WithWriteBufferSize(writeBuffer),
		grpc.WithIdleTimeout(time.Minute),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
	)
	if err != nil {
		return nil, errors.Join(ErrUnreachable, err)
	}
	n.conns[route{addr, lane}] = conn
	return conn, nil
}
