package blackbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestFramesOfThePublicNetwork(t *testing.T) {
	t.Parallel()
	_, sent, relayed := harness.RelaySample(t)
	require.Len(t, sent, 150)
	require.Len(t, relayed, len(sent))
	require.NoError(t, relayed.Check())
	for _, e := range sent {
		require.Equal(t, sent.Of(e.DID).Contents(), relayed.Of(e.DID).Contents())
	}
}
