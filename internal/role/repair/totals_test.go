package repair

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// fetchSmall returns how long a host takes to give so many bytes in small exports.
func fetchSmall(t *testing.T, r *Repairer, bytes int) time.Duration {
	h, began := newHost(r, model.Host{Name: "greedy"}), time.Now()
	for range bytes / smallExport {
		j := newJob(h, "")
		require.NoError(t, j.inTurn(t.Context(), firstTry, func() error { return (&meter{job: j, nodes: noNodes, credit: time.Second}).admit(smallExport) }))
	}
	return time.Since(began)
}

func TestAHostsSmallExportsWaitBeyondTheirTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{})
		require.Zero(t, fetchSmall(t, r, maxExport))
		require.InEpsilon(t, maxExport/hostLargeRate, fetchSmall(t, r, maxExport).Seconds(), 0.01)

		var forgotten error
		if fetchSmall(t, New(Config{}), maxExport) == 0 {
			forgotten = errors.New("another node has given the host a whole total")
		}
		testkit.OpenBug(t, "K47", forgotten)
	})
}
