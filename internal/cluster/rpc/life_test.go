package rpc_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type signs struct{ heard, refused atomic.Value }

func (s *signs) Hear(addr string, _ time.Time)    { s.heard.Store(addr) }
func (s *signs) Refused(addr string, _ time.Time) { s.refused.Store(addr) }

func TestACallShowsLifeAndAClosedPortDeath(t *testing.T) {
	caller, server := newNode(t), serveEcho(newNode(t))
	var ofCaller, ofServer signs
	server.Report(&ofCaller)
	caller.Report(&ofServer)
	_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
	require.NoError(t, err)
	require.Equal(t, caller.Addr(), ofCaller.heard.Load())
	require.Nil(t, ofServer.refused.Load())

	server.Close()
	require.Eventually(t, func() bool {
		_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
		return err != nil && ofServer.refused.Load() == server.Addr()
	}, time.Minute, time.Millisecond)
}
