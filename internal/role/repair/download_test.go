package repair

import (
	"crypto/rand"
	"encoding/binary"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// leastRate is the bytes a second by which any total is paid off.
const leastRate = 1 << 20

func noNodes() int { return 0 }

func TestAHostsLargeExportsWaitBeyondItsTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{})
		// Each fetch has a new reader, as when the host has been at another node meanwhile.
		fetch := func(state model.Host, bytes int) (waited time.Duration) {
			j, began := newJob(newHost(r, state), rand.Text()), time.Now()
			j.update(state)
			require.NoError(t, j.awaitLargeTurn(t.Context()))
			require.NoError(t, (&meter{job: j, nodes: noNodes, credit: time.Second}).admit(bytes), "one that has begun is not cut")
			return time.Since(began)
		}
		greedy, large := model.Host{Name: "greedy"}, model.Host{Name: "large", Accounts: 200_000}
		require.Zero(t, fetch(greedy, maxExport*3/4)+fetch(greedy, maxExport*3/4))

		small := &meter{job: newJob(newHost(r, greedy), ""), nodes: noNodes, credit: time.Second}
		require.NoError(t, small.admit(smallExport))
		err := small.admit(1)
		require.Equal(t, errLargeWaits, err)
		require.False(t, small.job.givesUpOnExport(err, time.Now().Add(-time.Hour)), "a wait is no reason to go by the signed head")

		require.Zero(t, fetch(large, maxExport*3/4)+fetch(large, maxExport*3/4))
		require.InEpsilon(t, maxExport/2/leastRate, fetch(greedy, 1).Seconds(), 0.01)
		require.Zero(t, fetch(large, maxExport), "its accounts have earned it a whole total meanwhile")
	})
}

func TestAnExportOfManyTinyNodesIsALargeOne(t *testing.T) {
	w := newWorld(t)
	require.True(t, w.repairer.largeSlots.TryAcquire(nodeLargeFetches))
	repo, _ := w.add("tiny", 1)
	blocks := repo.Blocks(0)
	for i := range 2 * smallNodes {
		blocks = append(blocks, binary.BigEndian.AppendUint32([]byte("\xa1\x61"), uint32(i)))
	}
	export := atptest.CAR(repo.Head.Commit, blocks...)
	w.do(func() {
		w.methods["getRepo"] = func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write(export) }
	})
	w.repairer.Watch(w.host)
	w.await(func() bool {
		require.Empty(t, w.findings, "it was verified in the lane for small ones")
		past, _ := w.repairer.attempts.Peek(hosted{w.host.ID, repo.DID})
		return past.Large
	})
	w.repairer.largeSlots.Release(nodeLargeFetches)
	w.requireEnd(repo, model.Resynced)
}

func TestADownloadThatGrowsLargeTakesATurn(t *testing.T) {
	h := newHost(New(Config{}), model.Host{})
	require.True(t, h.largeTurns.TryAcquire(hostLargeFetches-1))
	for _, want := range []error{nil, errLargeWaits} {
		m := meter{job: newJob(h, ""), nodes: noNodes, credit: time.Second}
		require.True(t, m.job.lane.TryAcquire(1))
		require.Equal(t, want, m.admit(smallExport+1))
	}
}

func TestALongLineOfLargeExportsHoldsNoMoreJobs(t *testing.T) {
	h := newHost(New(Config{}), model.Host{})
	require.True(t, h.largeLine.TryAcquire(hostLargeLine))
	require.Equal(t, errLargeWaits, newJob(h, "").awaitLargeTurn(t.Context()))
}
