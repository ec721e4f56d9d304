package network_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestHostsAndTheDirectorySpeakTLSThatOnlyTheSimulatorsRootVerifies(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte("network: {hosts: 1, accounts: 1, tls: true, replay_memory: 16MiB}"))
	require.NoError(t, err)
	n, err := network.Start(t.Context(), s, network.Options{Dir: t.TempDir()})
	require.NoError(t, err)
	defer n.Close()
	for _, url := range []string{n.DirectoryURL() + "/_health", "https://" + n.Hosts()[0] + "/xrpc/_health"} {
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: certs.Client()}}).Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusOK, response.StatusCode)
		assert.Len(t, response.TLS.VerifiedChains[0], 3)

	}
	_, err = tls.Dial("tcp", n.Hosts()[0], nil)
	assert.ErrorContains(t, err, "unknown authority")
}
