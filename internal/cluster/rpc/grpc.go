package rpc

import (
	"context"
	"errors"
	"math"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
	"driftwood.example/driftwood/internal/system/gather"
)

// This file speaks gRPC with nodes of Version5, during a rolling upgrade.

const (
	service    = "/driftwood.v1/"
	grpcWindow = 16 << 20
	grpcPings  = 10 * time.Second
)

func (n *Network) newServer(door *doorway) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(admitting{credentials.NewTLS(n.tls), door, n}),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.ForceServerCodecV2(grpcCodec{}),
		grpc.UnknownServiceHandler(n.dispatch),
		grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(grpcWindow), grpc.StaticConnWindowSize(grpcWindow),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: grpcPings, Timeout: serverPatience}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
}

// admitting is credentials whose handshake ends a connection's time in the doorway, and leaves to gRPC only those that ask for it.
type admitting struct {
	credentials.TransportCredentials
	doorway *doorway
	network *Network
}

func (a admitting) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := &gather.Conn{TCPConn: raw.(*net.TCPConn)}
	secure, peer, err := a.TransportCredentials.ServerHandshake(below)
	a.doorway.leave(raw, err == nil)
	if err != nil || peer.(credentials.TLSInfo).State.NegotiatedProtocol != mux.Protocol {
		return secure, peer, err
	}
	a.network.serveFramed(gatheredConn{secure, below})
	return nil, nil, credentials.ErrConnDispatched
}

func (n *Network) dispatch(_ any, stream grpc.ServerStream) error {
	path, _ := grpc.MethodFromServerStream(stream)
	// A node gives its address as its user agent, to which gRPC adds its own.
	from, _, _ := strings.Cut(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "user-agent"), " "), " ")
	h, err := n.handler(strings.TrimPrefix(path, service))
	if err == nil {
		err = h.remote(n.listenTo(stream, from))
	}
	if err != nil {
		return status.Error(codes.Aborted, describe(err))
	}
	return nil
}

// failureInStatus returns what a handler has said, if the error is that.
func failureInStatus(err error) (mux.Failure, bool) {
	s := status.Convert(err)
	return mux.Failure(s.Message()), s.Code() == codes.Aborted
}

type grpcCarrier struct {
	conn  *grpc.ClientConn
	ready context.Context
}

func (n *Network) connectByGRPC(ctx context.Context, addr string) (carrier, error) {
	config := n.tls.Clone()
	config.NextProtos = nil
	conn, err := grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithContextDialer(n.dial),
		grpc.WithDisableRetry(),
		grpc.WithUserAgent(n.self),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(grpcWindow), grpc.WithStaticConnWindowSize(grpcWindow),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: grpcPings, Timeout: callerPatience}),
	)
	if err != nil {
		return nil, err
	}
	conn.Connect()
	conn.WaitForStateChange(ctx, connectivity.Idle)
	if conn.WaitForStateChange(ctx, connectivity.Connecting); conn.GetState() != connectivity.Ready {
		return nil, errors.Join(errors.New("it speaks only gRPC, and did not answer that"), conn.Close())
	}
	ready, end := context.WithCancel(n.open)
	go func() {
		defer end()
		conn.WaitForStateChange(ready, connectivity.Ready)
	}()
	return grpcCarrier{conn, ready}, nil
}

func (g grpcCarrier) Context() context.Context { return g.ready }
func (g grpcCarrier) Close()                   { g.conn.Close() }

func (g grpcCarrier) call(ctx context.Context, name string, request, reply any) error {
	return g.conn.Invoke(ctx, service+name, request, reply)
}

func (g grpcCarrier) open(ctx context.Context, name string) (messages, error) {
	return g.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, service+name)
}

type grpcCodec struct{}

func (grpcCodec) Name() string { return "cbor" }

func (grpcCodec) Marshal(message any) (buffers mem.BufferSlice, _ error) {
	for _, part := range marshal(message) {
		buffers = append(buffers, mem.SliceBuffer(part))
	}
	return buffers, nil
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return unmarshal(data.Materialize(), message)
}
