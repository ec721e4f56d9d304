package rpc_test

import (
	"net"
	"testing"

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
