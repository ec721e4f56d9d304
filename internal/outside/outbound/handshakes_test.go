package outbound

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/machine"
)

func TestServersThatAreDeafOrSilentHoldUpNoOtherDial(t *testing.T) {
	count := 2 * (machine.Cores() + 1)
	ended := make(chan error, count)
	var servers []net.Conn
	for i := range count {
		conn, server := net.Pipe()
		servers = append(servers, server)
		go func() {
			_, err := handshake(New(Config{}).readAhead(conn), &tls.Config{ServerName: "pds.test"})
			ended <- err
		}()
		_, err := server.Read(make([]byte, 1))
		require.NoError(t, err)
		if i%2 == 0 {
			go func() { _, _ = io.Copy(io.Discard, server) }()
		}
	}
	require.NoError(t, New(Config{}).admitDial(t.Context()))
	for _, server := range servers {
		server.Close()
		require.Error(t, <-ended)
	}
}
