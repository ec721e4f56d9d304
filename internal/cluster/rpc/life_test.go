package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestACallShowsLifeAndAClosedPortDeath(t *testing.T) {
	caller, server := newNode(t), serveEcho(newNode(t))
	heard := make(chan string, 1)
	server.OnMessage(func(from string) { heard <- from })
	_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
	require.NoError(t, err)
	require.Equal(t, caller.Addr(), <-heard)

	require.False(t, rpc.Refuses(t.Context(), server.Addr(), time.Minute))
	server.Close()
	require.True(t, rpc.Refuses(t.Context(), server.Addr(), time.Minute))
}
