package extent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestAReaderWhoseEveryReadIsSlowDoesNotHedgeThem(t *testing.T) {
	const slow = 400 * time.Millisecond
	patienceAfter := func(took ...time.Duration) time.Duration {
		r := newRanking("self")
		for i := range 300 {
			r.judge(answer{took: took[i%len(took)]}, rpc.Live, time.Now())
		}
		return r.patience(rpc.Live, 0)
	}
	require.Greater(t, patienceAfter(slow), slow)
	require.Equal(t, maxLivePatience, patienceAfter(time.Millisecond, time.Millisecond, maxLivePatience), "one slow store of three")
}
