package outbound

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakesWaitForCoresAndNotForSilentServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, ended := newHandshakes(2), make(chan error, 2)
		deaf, deafServer := net.Pipe()
		silent, silentServer := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, silentServer) }()
		for _, conn := range []net.Conn{deaf, silent} {
			go func() {
				_, err := h.client(conn, &tls.Config{ServerName: "pds.test"})
				ended <- err
			}()
		}
		synctest.Wait()
		require.Empty(t, h.cores)

		h.take()
		admitted := make(chan error, 1)
		go func() { admitted <- h.admit(t.Context()) }()
		synctest.Wait()
		require.Empty(t, admitted)
		h.release()
		require.NoError(t, <-admitted)

		deafServer.Close()
		silentServer.Close()
		require.Error(t, <-ended)
		require.Error(t, <-ended)
		require.Empty(t, h.cores)
	})
}
