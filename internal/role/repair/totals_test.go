package repair

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// fetchSmall returns how long a host takes to give so many bytes in small exports.
func fetchSmall(t *testing.T, r *Repairer, state model.Host, bytes int) time.Duration {
	h, began := newHost(r, state), time.Now()
	h.update(state)
	for range bytes / smallExport {
		j := newJob(h, "")
		require.NoError(t, j.inTurn(t.Context(), firstTry, func() error { return (&meter{job: j, nodes: noNodes, credit: time.Second}).admit(smallExport) }))
	}
	return time.Since(began)
}

func TestAHostsSmallExportsWaitBeyondTheirTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greedy := New(Config{}), model.Host{Name: "greedy"}
		require.Zero(t, fetchSmall(t, r, greedy, maxExport))
		require.InEpsilon(t, maxExport/leastRate, fetchSmall(t, r, greedy, maxExport).Seconds(), 0.01)
	})
}

// startNodes returns a source of nodes that share a leader's totals.
func startNodes(t *testing.T) func() *Repairer {
	var mu sync.Mutex
	known := map[string]model.ExportTally{}
	share := func(_ context.Context, charges []control.ExportCharge) (tallies []model.ExportTally, _ error) {
		mu.Lock()
		defer mu.Unlock()
		for _, charge := range charges {
			known[charge.Total] = known[charge.Total].Plus(charge.Bytes, time.Now())
			tallies = append(tallies, known[charge.Total])
		}
		return tallies, nil
	}
	return func() *Repairer {
		r := New(Config{Share: share})
		go r.totals.run(t.Context())
		return r
	}
}

// K47.
func TestATotalHoldsAtAnotherNodeAndForAStrangersWholeDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNodes(t)
		for _, hosts := range [][2]model.Host{{{Name: "a.test"}, {Name: "a.test"}}, {{Name: "a.b.test", Domain: "b.test"}, {Name: "c.b.test", Domain: "b.test"}}} {
			require.Zero(t, fetchSmall(t, node(), hosts[0], maxExport))
			time.Sleep(2 * shareInterval)
			require.InEpsilon(t, maxExport/16/leastRate, fetchSmall(t, node(), hosts[1], maxExport/16).Seconds(), 0.05)
		}
		require.Zero(t, fetchSmall(t, node(), model.Host{Name: "added.b.test"}, maxExport))
	})
}

func TestAGreedyAccountWaitsAloneAndSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNodes(t)
		fetch := func(j *job, bytes int) time.Duration {
			began := time.Now()
			j.past.Large = true
			assert.NoError(t, j.inTurn(t.Context(), firstTry, func() error { return (&meter{job: j, nodes: noNodes, credit: time.Second}).admit(bytes) }))
			return time.Since(began)
		}
		first, second := newHost(node(), model.Host{Name: "a.test"}), newHost(node(), model.Host{Name: "b.test"})
		for _, did := range []string{"greedy", "greedier"} {
			require.Zero(t, fetch(newJob(first, did), 2e9)+fetch(newJob(first, did), 4e9))
		}
		time.Sleep(2 * shareInterval)
		var waiting sync.WaitGroup
		for _, did := range []string{"greedy", "greedier"} {
			j := newJob(second, did)
			waiting.Go(func() { assert.InEpsilon(t, (6e9-accountAllowance)/float64(leastRate), fetch(j, 1).Seconds(), 0.01) })
			synctest.Wait()
			require.Equal(t, AccountOverTotal, j.describe().Stage)
		}
		require.Zero(t, fetch(newJob(second, "honest"), 2e9))
		waiting.Wait()
	})
}
