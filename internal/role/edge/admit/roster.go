package admit

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
)

const (
	// By default there is a consumer for each consumerBytes of the memory for sockets, and at least so many.
	consumerBytes, leastConsumers = 48 << 10, 4096
	// defaultMaxPerAddress holds for public addresses only. A private one is the
	// operator's own machine, or a proxy with many consumers behind it.
	defaultMaxPerAddress = 64
)

// RefusedAsBanned is also what a consumer is told if it is banned later.
var RefusedAsBanned = &Refusal{http.StatusForbidden, "ConsumerBanned", "an operator of this relay has banned this address"}

// Banned reports whether an operator has banned an address.
func Banned(view *model.View, address netip.Addr) bool {
	return slices.ContainsFunc(view.BannedConsumers, func(ban netip.Prefix) bool { return ban.Contains(address) })
}

// Roster counts the connections, in all and for each address. It is safe for concurrent use.
type Roster struct {
	maxConsumers, maxPerAddress int

	mu        sync.Mutex
	count     int
	byAddress map[netip.Prefix]int
}

// NewRoster takes 0 for a default limit.
func NewRoster(maxConsumers, maxPerAddress int) *Roster {
	room := max(leastConsumers, int(memory.Shares().Sockets/consumerBytes))
	return &Roster{maxConsumers: cmp.Or(maxConsumers, room), maxPerAddress: maxPerAddress, byAddress: map[netip.Prefix]int{}}
}

func (r *Roster) limitFor(addr netip.Addr) int {
	switch {
	case r.maxPerAddress > 0:
		return r.maxPerAddress
	case addr.IsGlobalUnicast() && !addr.IsPrivate():
		return defaultMaxPerAddress
	}
	return r.maxConsumers
}

// Enter counts a connection, unless a limit is reached.
func (r *Roster) Enter(address netip.Addr) *Refusal { return r.EnterUpTo(address, r.limitFor(address)) }

// EnterUpTo is Enter with the caller's own limit for the address.
func (r *Roster) EnterUpTo(address netip.Addr, limit int) *Refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	group := AddressGroup(address)
	if r.count >= r.maxConsumers {
		return &Refusal{http.StatusServiceUnavailable, "TooManyConsumers", fmt.Sprintf("this node has its limit of %d consumers", r.maxConsumers)}
	}
	if r.byAddress[group] >= limit {
		return &Refusal{http.StatusTooManyRequests, "RateLimitExceeded", fmt.Sprintf("%s has its limit of %d connections", group, limit)}
	}
	r.byAddress[group]++
	r.count++
	return nil
}

// Leave undoes Enter.
func (r *Roster) Leave(address netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	group := AddressGroup(address)
	r.byAddress[group]--
	if r.byAddress[group] == 0 {
		delete(r.byAddress, group)
	}
	r.count--
}
