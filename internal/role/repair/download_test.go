package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAHostsLargeExportsHaveATotal(t *testing.T) {
	r := New(Config{})
	fetch := func(h *host, bytes int) (*job, error) {
		j := newJob(h, "")
		if bytes > smallExport {
			j.lane = j.largeSlots
		}
		return j, (&meter{job: j, credit: time.Second}).admit(bytes)
	}
	greedy := newHost(r, model.Host{})
	_, err := fetch(greedy, maxExport*3/4)
	require.NoError(t, err)
	j, err := fetch(greedy, maxExport*3/4)
	require.Error(t, err)
	require.True(t, j.givesUpOnExport(downloadError{err}, time.Now()), "it is resynced at its signed head")
	_, err = fetch(greedy, smallExport)
	require.NoError(t, err)
	_, err = fetch(newHost(r, model.Host{}), maxExport*3/4)
	require.NoError(t, err)
}

func TestADownloadThatGrowsLargeTakesATurn(t *testing.T) {
	h := newHost(New(Config{}), model.Host{})
	require.True(t, h.largeTurns.TryAcquire(hostLargeFetches-1))
	for _, want := range []error{nil, errLargeWaits} {
		m := meter{job: newJob(h, ""), credit: time.Second}
		require.True(t, m.job.lane.TryAcquire(1))
		require.Equal(t, want, m.admit(smallExport+1))
	}
}

func TestALongLineOfLargeExportsHoldsNoMoreJobs(t *testing.T) {
	h := newHost(New(Config{}), model.Host{})
	require.True(t, h.largeLine.TryAcquire(hostLargeLine))
	require.Equal(t, errLargeWaits, newJob(h, "").awaitLargeTurn(t.Context()))
}
