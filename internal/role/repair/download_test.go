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
