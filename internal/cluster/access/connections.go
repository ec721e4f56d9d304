package access

import (
	"cmp"
	"net/http"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
)

// This file keeps a payer to its number of connections.

// standing is how a pass counts among its payer's connections.
type standing uint8

const (
	placeless standing = iota
	counted
	// A lapsed one serves nobody, as when its peer is gone. It stays until its payer needs the place.
	lapsed
)

// reportsToHear is how many it takes to learn of a connection at another node: that node's, and then one's own.
const reportsToHear = 2

var errReplaced = Refuse(http.StatusTooManyRequests, QuotaExceeded, "this connection took nothing more, and a newer one has its place")

// place needs the gate's lock.
func (a *account) place(p *Pass, to standing) {
	if p.standing == counted {
		a.connections.Add(-1)
	}
	delete(a.lapsed, p)
	p.revived = 0
	if p.standing = to; to == counted {
		a.connections.Add(1)
	} else if to == lapsed {
		a.lapsed[p] = true
	}
}

// LapsesIf takes a test of whether the connection serves nobody. Any goroutine may call that, also after the pass has left.
func (p *Pass) LapsesIf(test func() bool) { p.lapses.Store(&test) }

// mostConnections is how many a pass's payer may have at this node.
func (g *Gate) mostConnections(p *Pass, q quotas) int64 {
	switch {
	case p.Key != "":
	case g.config.MaxPerAddress > 0:
		return min(q.connections, int64(g.config.MaxPerAddress))
	case g.config.MaxPerAddress == 0 && q.connections == endless && p.Address.IsGlobalUnicast() && !IsLocal(p.Address):
		return defaultMaxPerAddress
	}
	return q.connections
}

// makeRoom counts a new connection, or says why not.
func (g *Gate) makeRoom(p *Pass, a *account, q quotas) *Refusal {
	most := g.mostConnections(p, q)
	switch {
	case g.connections >= g.config.MaxConsumers:
		return Refuse(http.StatusServiceUnavailable, "TooManyConsumers", "this node has its limit of %d consumers", g.config.MaxConsumers)
	case a.connections.Load() >= q.connections:
		return tooManyConnections(a.payer, q.connections)
	case a.connections.Load() >= most:
		return Refuse(http.StatusTooManyRequests, "RateLimitExceeded", "%s has its limit of %d connections", a.payer, most)
	}
	a.place(p, counted)
	for old := range a.lapsed {
		if a.placed() <= most {
			break
		}
		a.place(old, placeless)
		old.end(errReplaced)
	}
	return nil
}

func (a *account) placed() int64 { return a.connections.Load() + int64(len(a.lapsed)) }

// findLapsed tests only the connections of payers that have no place left, since each test asks the kernel.
func (g *Gate) findLapsed() {
	suspects := g.suspects()
	found := make([]standing, len(suspects))
	for i, p := range suspects {
		found[i] = counted
		if test := p.lapses.Load(); test != nil && (*test)() {
			found[i] = lapsed
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, p := range suspects {
		switch s := p.account.state(); {
		case p.standing == lapsed && found[i] == counted && p.account.connections.Load()+s.elsewhere >= s.connections: // another node has its successor
			p.account.place(p, placeless)
			p.end(errReplaced)
		case p.standing == lapsed && found[i] == counted && p.revived < reportsToHear:
			p.revived++
		case p.standing != placeless:
			p.account.place(p, found[i])
		}
	}
}

func (g *Gate) suspects() (passes []*Pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.passes {
		s := p.account.state()
		if p.standing == lapsed || p.standing == counted && p.account.placed()+s.elsewhere >= g.mostConnections(p, s.quotas) {
			passes = append(passes, p)
		}
	}
	return passes
}

// trim ends the connections that two reports in a row have shown to be too many, as after an election. One may be on its way to a refusal.
func (g *Gate) trim(accounts []*account, payers []control.PayerUsage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	excess := map[*account]int64{}
	for i, a := range accounts {
		before := a.excess
		if a.excess = a.connections.Load() + payers[i].Ahead - a.state().connections; min(before, a.excess) > 0 {
			excess[a] = min(before, a.excess)
		}
	}
	g.endNewest(excess)
}

// endNewest counts those too that have been ended, and have yet to leave.
func (g *Gate) endNewest(counts map[*account]int64) {
	if len(counts) == 0 {
		return
	}
	var open []*Pass
	for _, p := range g.passes {
		if p.standing == counted && p.ctx.Err() != nil {
			counts[p.account]--
		} else if p.standing == counted {
			open = append(open, p)
		}
	}
	slices.SortFunc(open, func(a, b *Pass) int { return cmp.Compare(b.ID, a.ID) })
	for _, p := range open {
		if counts[p.account]--; counts[p.account] >= 0 {
			p.end(tooManyConnections(p.account.payer, p.account.state().connections))
		}
	}
}
