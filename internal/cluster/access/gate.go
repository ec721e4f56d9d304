// Package access is the one admission to the public port. It applies bans, keys and plans, and charges each byte
// and each read of the bucket to a payer: a key, or else an address. It does not pace the work that a request causes.
//
// A Gate decides by what its node knows, and reports to the leader's Book, which adds up all nodes.
package access

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// By default there is a consumer for each consumerBytes of the memory for sockets, and at least so many.
	consumerBytes, leastConsumers = 48 << 10, 4096
	// defaultMaxPerAddress holds for public addresses only. A private one is the
	// operator's own machine, or a proxy with many consumers behind it.
	defaultMaxPerAddress = 64
	maxUserAgent         = 200
	// leaderWait outlasts an election.
	leaderWait = 3 * time.Second
)

// Config describes a Gate. Control is required.
type Config struct {
	Self           model.NodeID
	Control        *control.Client
	TrustedProxies []netip.Prefix
	// MaxConsumers is by default as many as the memory allows. MaxPerAddress holds for those without a key.
	MaxConsumers, MaxPerAddress int
	Metrics                     prometheus.Registerer
}

// Gate is one node's. It is safe for concurrent use.
type Gate struct {
	config   Config
	metrics  *metrics
	reporter reporter
	// anonymous counts the reads of the bucket by all addresses together. It is not reported, since each of those is.
	anonymous *account

	mu       sync.Mutex // taken before an account's
	rules    rules      // by which all passes have been judged
	accounts map[string]*account
	passes   map[uint64]*Pass
	// The ids of other requests begin far above those of feeds, which an operator reads.
	lastFeed, lastRequest uint64
	connections           int
	asked                 []*account    // those whose usage is wanted soon
	answered              chan struct{} // closed once that has been asked for
	asking                chan struct{}
}

// rules are what operators have decided.
type rules struct {
	bans   []netip.Prefix
	grants *model.Grants
}

// NewGate returns a gate, which must be Run.
func NewGate(config Config) *Gate {
	config.MaxConsumers = cmp.Or(config.MaxConsumers, max(leastConsumers, int(memory.Shares().Sockets/consumerBytes)))
	g := &Gate{
		config: config, metrics: newMetrics(config.Metrics), anonymous: &account{quotas: quotas{rate: endless}},
		accounts: map[string]*account{}, passes: map[uint64]*Pass{}, answered: make(chan struct{}), asking: make(chan struct{}, 1),
	}
	g.reporter = newReporter(g)
	return g
}

// Run ends the passes that a change of the rules forbids, and reports usage, until ctx ends.
func (g *Gate) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.reporter.run(ctx) })
	for ctx.Err() == nil {
		changed := g.config.Control.Changed()
		if _, err := g.config.Control.AwaitGrants(ctx); err != nil {
			wait.Sleep(ctx, control.HeartbeatInterval)
			continue
		}
		g.follow(ctx)
		_, _ = wait.Receive(ctx, changed)
	}
	return nil
}

// follow brings the rules up to date, and returns their grants, or nil if the node has never had any. It may wait for the leader.
func (g *Gate) follow(ctx context.Context) *model.Grants {
	if _, err := g.config.Control.Grants(ctx); err != nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	newest := rules{g.config.Control.View().BannedConsumers, g.config.Control.LastGrants()}
	if newest.grants != g.rules.grants || !slices.Equal(newest.bans, g.rules.bans) {
		g.rules = newest
		g.judgeAll()
	}
	return newest.grants
}

func (g *Gate) judgeAll() {
	excess := map[*account]int64{}
	for _, p := range g.passes {
		q, refusal := g.rules.judge(p)
		if refusal != nil {
			p.end(refusal)
		} else if p.account.setQuotas(q, time.Now()); p.account.connections.Load() > q.connections {
			excess[p.account] = p.account.connections.Load() - q.connections
		}
	}
	g.endNewest(excess)
}

func (r rules) isBanned(address netip.Addr) bool {
	return slices.ContainsFunc(r.bans, func(ban netip.Prefix) bool { return ban.Contains(address) })
}

// judge says whether a pass is allowed at all, and within which quotas.
func (r rules) judge(p *Pass) (q quotas, _ *Refusal) {
	key := r.grants.Named(model.KeyGrant, p.Key)
	switch {
	case r.isBanned(p.Address):
		return q, errBanned
	case p.Key == "":
		q = quotasOf(r.grants, model.Anonymous)
		if p.Use == Follow || q.connections == 0 && p.Use != Static {
			return q, errNoKey
		}
		return q, nil
	case key == nil || string(key.Hash) != p.hash:
		return q, errBadKey
	case key.Follows && p.Use != Follow:
		return q, errOnlyFollows
	case !key.Follows && p.Use == Follow:
		return q, errNoFollower
	}
	return quotasOf(r.grants, key.Plan), nil
}

// Admit gives a pass whose context comes from ctx, or says why not. Leave must follow a pass.
func (g *Gate) Admit(ctx context.Context, r *http.Request, use Use) (*Pass, *Refusal) {
	p, refusal := g.admit(ctx, r, use)
	if refusal != nil {
		g.metrics.refusals.WithLabelValues(refusal.Name).Inc()
	}
	return p, refusal
}

func (g *Gate) admit(ctx context.Context, r *http.Request, use Use) (*Pass, *Refusal) {
	waiting, cancel := context.WithTimeout(r.Context(), leaderWait)
	defer cancel()
	grants := g.follow(waiting)
	if grants == nil {
		return nil, errNoGrants
	}
	agent := r.UserAgent()
	p := &Pass{
		gate: g, Use: use, Address: ClientAddress(r, g.config.TrustedProxies), Since: time.Now(),
		UserAgent: strings.Clone(strings.ToValidUTF8(agent[:min(len(agent), maxUserAgent)], "")),
	}
	key, refusal := findKey(grants, keyOf(r))
	if refusal != nil {
		return nil, refusal
	} else if key != nil {
		p.Key, p.hash = key.Name, string(key.Hash)
	}
	p.ctx, p.end = context.WithCancelCause(context.WithValue(ctx, passKey{}, p))
	connections, answered, refusal := g.enter(p)
	if refusal != nil {
		p.end(nil)
		return nil, refusal
	}
	if _, led := g.config.Control.LastReply(); led && answered != nil {
		_, _ = wait.Receive(waiting, answered) // without it, the node goes by what it knows
	}
	if refusal := p.checkUsage(connections); refusal != nil {
		p.Leave()
		return nil, refusal
	}
	return p, nil
}

// enter lists a pass, and returns how many connections its payer then has here. If what other nodes have served matters, answered is closed once that is known.
func (g *Gate) enter(p *Pass) (connections int64, answered <-chan struct{}, _ *Refusal) {
	payer := p.Key
	if payer == "" {
		payer = AddressGroup(p.Address).String()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	q, refusal := g.rules.judge(p)
	if refusal != nil {
		return 0, nil, refusal
	}
	a := g.accounts[payer]
	if a == nil {
		a = &account{payer: payer, lapsed: map[*Pass]bool{}}
	}
	if p.Use == Feed {
		if refusal := g.makeRoom(p, a, q); refusal != nil {
			return 0, nil, refusal
		}
		g.connections++
	}
	a.setQuotas(q, p.Since)
	a.passes++
	p.ID, p.account, g.accounts[payer] = g.nextID(p.Use), a, a
	g.passes[p.ID] = p
	if q.granted && q.span() && a.state().day == 0 || p.Use == Feed && q.connections < endless {
		answered = g.ask(a)
	}
	return a.connections.Load(), answered, nil
}

func (g *Gate) nextID(use Use) uint64 {
	if use == Feed {
		g.lastFeed++
		return g.lastFeed
	}
	g.lastRequest++
	return 1e12 + g.lastRequest
}

// checkUsage leaves a feed's history to its stream, which knows whether it needs any.
func (p *Pass) checkUsage(connections int64) *Refusal {
	if p.Use == Backfill || p.Use == Query {
		return p.CheckHistory()
	} else if s := p.account.state(); p.Use == Feed && connections+s.elsewhere > s.connections {
		return tooManyConnections(p.account.payer, s.connections)
	}
	return nil
}

// ask has the reporter tell the leader of an account at once.
func (g *Gate) ask(a *account) (answered <-chan struct{}) {
	g.asked = append(g.asked, a)
	select {
	case g.asking <- struct{}{}:
	default:
	}
	return g.answered
}

// Leave ends the pass.
func (p *Pass) Leave() {
	p.end(nil)
	g, a := p.gate, p.account
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.passes, p.ID)
	a.passes, a.left = a.passes-1, time.Now()
	if p.Use != Feed {
		return
	}
	a.place(p, placeless)
	g.connections--
	if a.state().connections < endless { // it may be on its way to another node
		g.ask(a)
	}
}

// Passes lists those that have not left, in no order.
func (g *Gate) Passes() []*Pass {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Values(g.passes))
}

// Disconnect ends the passes at some addresses or, unless id is 0, just that one of them. It returns their number.
func (g *Gate) Disconnect(addresses netip.Prefix, id uint64) (count int) {
	for _, p := range g.Passes() {
		if addresses.Contains(p.Address) && (id == 0 || id == p.ID) && p.ctx.Err() == nil {
			p.end(errDisconnected)
			count++
		}
	}
	return count
}

// IsBanned reports whether an operator has banned an address.
func (g *Gate) IsBanned(address netip.Addr) bool {
	return rules{bans: g.config.Control.View().BannedConsumers}.isBanned(address)
}
