package crawling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestOfTwoFetchesTheOneThatIsFurtherOnWins(t *testing.T) {
	f := newFetches()
	began := time.Now()
	leads := func(reader uint64, bytes int64, after time.Duration) bool {
		return f.leads(&control.Fetch{DID: "did:plc:a", Reader: reader, Bytes: bytes}, began.Add(after))
	}
	require.True(t, leads(1, 1000, 0))
	require.False(t, leads(2, 0, time.Second), "the host has moved")
	require.True(t, leads(2, 0, 2*fetchSilence), "the first has fallen silent")
	require.True(t, leads(1, 1000, 2*fetchSilence), "it was only paused")
	require.False(t, leads(2, 10, 2*fetchSilence))
	require.True(t, leads(1, 0, 2*fetchSilence), "its own next attempt")
}
