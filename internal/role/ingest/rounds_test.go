package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHostIsVisitedOnceInTheEarliestRoundThatWasPlanned(t *testing.T) {
	random, hosts, due := rand.New(rand.NewPCG(1, 1)), make([]host, 20), map[*host]int{}
	var v visits
	for round := range 2000 {
		for range random.IntN(8) {
			h, rest := &hosts[random.IntN(len(hosts))], time.Duration(random.IntN(30_000)-2000)*time.Millisecond
			v.plan(h, rest)
			if next := round + min(max(int(rest/reportInterval), 0), len(v.due)-2); due[h] == 0 || next+1 < due[h] {
				due[h] = next + 1
			}
		}
		all, wanted := random.IntN(50) == 0, map[*host]bool{}
		for h, at := range due {
			if all || at == round+1 {
				wanted[h] = true
				delete(due, h)
			}
		}
		visited := v.next(all)
		require.Len(t, visited, len(wanted))
		for _, h := range visited {
			require.True(t, wanted[h])
			delete(wanted, h)
		}
	}
}

func TestASilentHostIsPassedOverUntilItStirs(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.assign()
	c.await("the host is connected", func() bool { return c.reports[p.id].Connected })
	s := c.ingest.current.Load()
	h := s.host(p.id)
	restsUntil := func() (round uint64) {
		s.visits.mu.Lock()
		defer s.visits.mu.Unlock()
		if h.visit > s.visits.round+4 { // an event calls for a ping sooner than that
			return h.visit
		}
		return 0
	}
	var planned uint64
	c.await("the rounds pass the host over", func() bool { planned = restsUntil(); return planned > 0 && c.ingest.IsSilent(p.id) })
	p.post(a, 1)
	p.awaitCursor(0, 1)
	require.NotEqual(t, planned, restsUntil())
	c.await("the leader hears of the event", func() bool { return !c.reports[p.id].LastEvent.IsZero() })
}
