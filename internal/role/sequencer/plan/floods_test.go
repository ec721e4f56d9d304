package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

const honestHosts, floodingHosts = 60, 200

func floodsUnder(domain func(host int) string) func(int) Stranger {
	return func(host int) Stranger {
		if host < honestHosts {
			return Stranger{Domain: fmt.Sprint(host, ".test"), Accounts: 1000}
		}
		return Stranger{Domain: domain(host), Accounts: 10}
	}
}

func TestManySmallFloodsUnderADomainLeaveTheOthersTheirRoom(t *testing.T) {
	for _, early := range []int{honestHosts, honestHosts + floodingHosts} {
		written, _ := fillByDomain(slices.Repeat([]float64{0.01}, honestHosts+floodingHosts), early, 1, floodsUnder(func(int) string { return "flood.test" }))
		require.GreaterOrEqual(t, slices.Min(written[:honestHosts]), 0.99, early)
	}
}

func TestManySmallFloodsLeaveTheOthersTheirRoom(t *testing.T) {
	written, _ := fillByDomain(slices.Repeat([]float64{0.01}, honestHosts+floodingHosts), honestHosts, 1, floodsUnder(func(host int) string { return fmt.Sprint(host, ".test") }))
	var starved error
	if least := slices.Min(written[:honestHosts]); least < 0.99 {
		starved = fmt.Errorf("an honest host could write %.2f of its events", least)
	}
	testkit.OpenBug(t, "many small floods", starved)
}

// In a first window the whole domain waits at times, for the room that is promised to others.
func TestASmallHostUnderAFloodingDomainWaitsLast(t *testing.T) {
	wants := append(slices.Repeat([]float64{0.1}, 20), 0.005)
	written, _ := fillByDomain(wants, len(wants), 1, func(int) Stranger { return Stranger{Domain: "shared.test"} })
	require.Less(t, written[0], 0.5)
	require.GreaterOrEqual(t, written[20], 0.85)
}

// On the real network, 89 hosts under one domain have 42 of 46 million accounts.
func TestTheNetworksLargestDomainIsNoMoreLimitedAsAStranger(t *testing.T) {
	for _, disks := range []float64{0.5, 0.9, 1.5} {
		wants := slices.Concat(slices.Repeat([]float64{disks * 42 / 46 / 89}, 89), slices.Repeat([]float64{disks * 4 / 46 / 40}, 40))
		added, _ := fill(wants, 1)
		strangers, _ := fillByDomain(wants, len(wants), 1, func(host int) Stranger {
			if host < 89 {
				return Stranger{Domain: "bsky.network", Accounts: 42_000_000 / 89}
			}
			return Stranger{Domain: fmt.Sprint(host, ".test"), Accounts: 100_000}
		})
		require.InDeltaSlice(t, added, strangers, 1e-3, disks)
	}
}
