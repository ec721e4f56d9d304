package rpc_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/files"
)

func TestIdleStrangersGiveWayAndPeersStay(t *testing.T) {
	server, peer := serveEcho(newNode(t)), newNode(t)
	_, err := echo.Call(t.Context(), peer, server.Addr(), &parcel{})
	require.NoError(t, err)
	const surplus = 20
	var closed atomic.Int64
	for range files.Shares().Handshakes + surplus {
		conn, err := net.Dial("tcp", server.Addr())
		require.NoError(t, err)
		defer conn.Close()
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			closed.Add(1)
		}()
	}
	require.Eventually(t, func() bool { return closed.Load() >= surplus }, 15*time.Second, 10*time.Millisecond, "before their handshakes time out")
	for _, caller := range []*rpc.Network{peer, newNode(t)} {
		_, err = echo.Call(t.Context(), caller, server.Addr(), &parcel{})
		require.NoError(t, err)
	}
}
