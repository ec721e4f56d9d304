// Package layout decides, from a scenario alone, which host holds each account and who writes when.
// Every part computes the same answers, so parts need not talk to agree.
package layout

import (
	"math"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/sim/scenario"
)

// largestRealHost is the default cap on a host's accounts.
const largestRealHost = 200_000

// Layout gives each host a range of account numbers. Hosts are numbered from the largest down.
type Layout struct {
	// starts holds each host's first account, and then the number of accounts.
	starts []uint32
	// The first account of each host from firstWebHost on uses did:web.
	firstWebHost uint32
}

// New shares out the accounts as on the real network: a few full hosts, then sizes that fall with the cube of the rank.
func New(n scenario.Network) Layout {
	largest := n.LargestHost
	if largest == 0 {
		mean := (n.Accounts + n.Hosts - 1) / n.Hosts
		largest = max(min(largestRealHost, max(n.Accounts/75, 4*mean)), mean)
	}
	sizes := make([]int, n.Hosts)
	fill := func(scale float64) (total int) {
		for host := range sizes {
			rank := float64(host + 1)
			sizes[host] = int(max(1, min(float64(largest), scale/(rank*rank*rank))))
			total += sizes[host]
		}
		return total
	}
	// Find the largest scale that does not exceed the accounts, and give the few left over to the first hosts with room.
	const steps = 1 << 30
	scale := func(step int) float64 { return math.Exp2(100 * float64(step) / steps) }
	left := n.Accounts - fill(scale(sort.Search(steps, func(step int) bool { return fill(scale(step+1)) > n.Accounts })))
	starts := make([]uint32, n.Hosts+1)
	for host, size := range sizes {
		extra := min(left, largest-size)
		left -= extra
		starts[host+1] = starts[host] + uint32(size+extra)
	}
	return Layout{starts, uint32(n.Hosts - n.WebAccounts)}
}

// Hosts returns the number of hosts.
func (l Layout) Hosts() int { return len(l.starts) - 1 }

// Accounts returns the number of accounts.
func (l Layout) Accounts() int { return int(l.starts[l.Hosts()]) }

// First returns a host's first account.
func (l Layout) First(host uint32) uint32 { return l.starts[host] }

// Size returns the number of accounts that a host starts with.
func (l Layout) Size(host uint32) int { return int(l.starts[host+1] - l.starts[host]) }

// Home returns the host that an account starts on.
func (l Layout) Home(account uint32) uint32 {
	i, found := slices.BinarySearch(l.starts, account)
	if !found {
		i--
	}
	return uint32(i)
}

// IsWeb reports whether an account uses did:web.
func (l Layout) IsWeb(account uint32) bool {
	return account >= l.First(l.firstWebHost) && account == l.First(l.Home(account))
}

// Shuffle maps 0 to n-1 onto themselves in a scattered order.
func Shuffle(seed, i uint64, n int) uint32 {
	// The multiplier is a prime above any n, so the two share no factor.
	const prime = 2_654_435_761
	size := uint64(n)
	return uint32((i%size*prime + seed%size) % size)
}
