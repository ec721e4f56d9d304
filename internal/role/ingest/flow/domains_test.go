package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func under(domain string, accounts int64, hosts []*host) []*host {
	for _, h := range hosts {
		h.Configure(model.Host{Domain: domain, Accounts: accounts})
	}
	return hosts
}

// V37.
func TestBytesThatNobodyWantsEarnAStrangersFloodNoRate(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.accounts = 300, 1e6
		flood := under("flood.test", 1, w.add(1, 3000, 100_000))
		w.run(10 * time.Second)
		require.Contains(t, throttles(flood), model.ThrottleStranger)
		w.links = 20 * megabyte // now they want them
		w.run(10 * time.Second)
		require.Less(t, w.p99(healthy), 200*time.Millisecond)
	})
}

func TestManyHostsUnderOneDomainAreAssuredOfLittleMoreThanOne(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.links, w.accounts = 300, 40*megabyte, 1e6
		w.run(2 * time.Second)
		under("flood.test", 1, w.add(200, 20, 50_000)) // each is within a host's assured rate
		w.run(10 * time.Second)
		w.run(10 * time.Second)
		require.Less(t, w.p99(healthy), time.Second)
	})
}

func TestTheNetworksLargestDomainNeverWaits(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.accounts = 10_000, 46e6
		large := under("bsky.network", 42_000_000/89, w.add(89, 6000.0/89, usualSize))
		w.run(10 * time.Second)
		require.Empty(t, throttles(large))
		require.Less(t, w.p99(large), prompt)
	})
}
