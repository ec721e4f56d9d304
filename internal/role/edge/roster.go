package edge

import (
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	defaultMaxConsumers = 4096
	// defaultMaxPerAddress holds for public addresses only. A private one is the
	// operator's own machine, or a proxy with many consumers behind it.
	defaultMaxPerAddress = 64
)

// roster admits consumers, and knows who is connected. It is safe for concurrent use.
type roster struct {
	maxConsumers, maxPerAddress int
	count                       atomic.Int64

	mu        sync.Mutex
	consumers map[uint64]*consumer
	byAddress map[netip.Prefix]int
	lastID    uint64
}

func (r *roster) limitFor(addr netip.Addr) int {
	switch {
	case r.maxPerAddress > 0:
		return r.maxPerAddress
	case addr.IsGlobalUnicast() && !addr.IsPrivate():
		return defaultMaxPerAddress
	}
	return r.maxConsumers
}

// admit gives the consumer an id, unless a limit is reached.
func (r *roster) admit(c *consumer) *refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	group := AddressGroup(c.address)
	if len(r.consumers) >= r.maxConsumers {
		return &refusal{http.StatusServiceUnavailable, "TooManyConsumers", fmt.Sprintf("this node has its limit of %d consumers", r.maxConsumers)}
	}
	if limit := r.limitFor(c.address); r.byAddress[group] >= limit {
		return &refusal{http.StatusTooManyRequests, "RateLimitExceeded", fmt.Sprintf("%s has its limit of %d connections", group, limit)}
	}
	r.lastID++
	c.id, r.consumers[r.lastID] = r.lastID, c
	r.byAddress[group]++
	r.count.Add(1)
	return nil
}

func (r *roster) remove(c *consumer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	group := AddressGroup(c.address)
	delete(r.consumers, c.id)
	r.byAddress[group]--
	if r.byAddress[group] == 0 {
		delete(r.byAddress, group)
	}
	r.count.Add(-1)
}

// streaming lists the consumers whose start is known.
func (r *roster) streaming() []*consumer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(r.consumers)), func(c *consumer) bool { return !c.started.Load() })
}
