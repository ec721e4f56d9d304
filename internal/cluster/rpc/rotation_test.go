package rpc_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestNodesOneStepApartInARotationAgree(t *testing.T) {
	const next = "the next secret for the tests"
	var nodes []*rpc.Network
	for _, secrets := range [][]string{{secret}, {next, secret}, {next}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node, err := rpc.New(listener, listener.Addr().String(), secrets[0], secrets[1:]...)
		require.NoError(t, err)
		t.Cleanup(node.Close)
		nodes = append(nodes, serveEcho(node))
	}
	for from, caller := range nodes {
		for to, server := range nodes {
			_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
			assert.Equal(t, max(from-to, to-from) <= 1, err == nil, "from step %d to step %d: %v", from, to, err)
		}
	}
}

func TestNoConnectionOutlastsTheSecretThatItProved(t *testing.T) {
	const next = "the next secret for the tests"
	start := func() *rpc.Network {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node, err := rpc.New(listener, listener.Addr().String(), secret)
		require.NoError(t, err)
		t.Cleanup(node.Close)
		return serveEcho(node)
	}
	first, second := start(), start()
	await := func(answered bool) {
		t.Helper()
		for caller, server := range map[*rpc.Network]*rpc.Network{first: second, second: first} {
			require.Eventually(t, func() bool {
				_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
				return answered == (err == nil)
			}, time.Minute, time.Millisecond)
		}
	}
	await(true)
	require.Error(t, first.UseSecret("short"))
	await(true)
	require.NoError(t, first.UseSecret(next))
	await(false)
	require.NoError(t, second.UseSecret(next, secret))
	await(true)
}
