// Package repair brings marked accounts back in step with their hosts. It runs
// beside ingest, for the hosts that the node reads, and keeps nothing that must
// last: marks are the sequencer's, so after a restart the checks begin again.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/entries"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/agenda"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/places"
	"driftwood.example/driftwood/internal/system/wait"
)

// Limits for one node. Each is well above its limit for one host, and waiting is
// first come, first served, so no host can starve another.
const (
	nodeCalls        = 256
	nodeArrivalCalls = 1024
	nodeFetches      = 64
	nodeLargeFetches = 2
	leaderCalls      = 8                                     // of sweeps; each rests for four fifths of its time
	smallLeaderCalls = control.MaxPage / control.FewAccounts // likewise; together they ask for one page
	nodeSpareCalls   = 32                                    // wait at the leader for a turn to look an account up
	nodeLearners     = 1024

	// These are the most memory that a large export takes, and the walk of a small one's tree.
	largeMemory, walkMemory = 128 << 20, 16 << 20

	// These spare other people's servers: each sweep calls a host, and each lookup asks the directory.
	sweepsPerSecond  = 25
	lookupsPerSecond = 200

	// Any host can make up a gap in a vast repository, so large exports have the node's link only for a burst.
	largeBurst, largePerSecond = 4 << 30, 32 << 20
)

const (
	tick = 100 * time.Millisecond
	// sweepScanGap is the time between looks for hosts that need a sweep.
	sweepScanGap = time.Second
	// leastScanned is how many hosts are worth a wake-up.
	leastScanned = 128
)

// Config describes a Repairer.
type Config struct {
	Dir      string // holds exports while they are verified
	Control  *control.Client
	Outbound *outbound.Client
	Verifier *verify.Verifier
	// SweepInterval is how often each host's list is compared with ours; 0 for only at first, and after a reset of its stream.
	SweepInterval time.Duration
	// Streams is first called once a host is watched, since ingest is made after its Repairer.
	Streams func() Streams
	// Busy, if set, reports that hosts are waiting for the node to have time.
	Busy func() bool
	// AuditLog, if set, reads an account's audit log.
	AuditLog func(ctx context.Context, did string) (directory.AuditLog, error)
	// Salvage, if set, offers the records that the relay has kept of an account.
	Salvage func(ctx context.Context, did string, offer func(record []byte)) error
	// Share, if set, makes the totals of exports those of the cluster.
	Share Share
	// Entries, if set, is offered the exports that resyncs verify.
	Entries *entries.Sender
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// Repairer is safe for concurrent use.
type Repairer struct {
	config  Config
	limits  limits
	log     *slog.Logger
	metrics metrics
	life    context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup

	jobSlots, callSlots, arrivalSlots, fetchSlots, largeSlots, walkSlots, learnerSlots *semaphore.Weighted
	importSlots, largeImport, importMemory                                             *semaphore.Weighted

	suspendedSlots *semaphore.Weighted

	sweepRoom, learnRoom *places.Places

	spareCalls                                      *semaphore.Weighted
	sweepStarts, probeStarts, lookupRate, largeRate *rate.Limiter
	// leader takes the sweeps' calls, which read or write a page of accounts each.
	leader, leaderForFew *wait.Sparing
	attempts             *lru.Cache[hosted, policy.Attempts]
	totals               *totals

	mu      sync.Mutex // taken before a host's
	hosts   map[model.HostID]*host
	resting map[model.HostID]*resting
	probes  *agenda.Agenda[*resting]
}

// hosted is an account at one host.
type hosted struct {
	host model.HostID
	did  string
}

// New returns a Repairer that watches no host yet.
func New(config Config) *Repairer {
	share, limits := memory.Shares().Total/4, limitsFor(memory.Shares().Total)
	r := &Repairer{
		config: config, limits: limits, log: cmp.Or(config.Log, slog.Default()), metrics: newMetrics(config.Metrics),
		jobSlots: semaphore.NewWeighted(int64(limits.nodeJobs)), callSlots: semaphore.NewWeighted(nodeCalls),
		arrivalSlots: semaphore.NewWeighted(nodeArrivalCalls),
		fetchSlots:   semaphore.NewWeighted(nodeFetches), importSlots: semaphore.NewWeighted(nodeImports), largeImport: semaphore.NewWeighted(1),
		importMemory: semaphore.NewWeighted(share / 8),
		largeSlots:   semaphore.NewWeighted(min(nodeLargeFetches, share/largeMemory)), walkSlots: semaphore.NewWeighted(share / walkMemory),
		learnerSlots: semaphore.NewWeighted(nodeLearners), suspendedSlots: semaphore.NewWeighted(int64(limits.nodeSuspended)),
		spareCalls:  semaphore.NewWeighted(nodeSpareCalls),
		sweepStarts: rate.NewLimiter(sweepsPerSecond, sweepsPerSecond), lookupRate: rate.NewLimiter(lookupsPerSecond, hostLookups),
		largeRate: rate.NewLimiter(largePerSecond, largeBurst), leader: wait.NewSparing(min(machine.Cores(), leaderCalls)),
		leaderForFew: wait.NewSparing(smallLeaderCalls),
		sweepRoom:    newPageRoom(), learnRoom: newPageRoom(),
		hosts: map[model.HostID]*host{}, resting: map[model.HostID]*resting{},
		probes: agenda.New[*resting](), probeStarts: rate.NewLimiter(sweepsPerSecond, sweepsPerSecond),
	}
	r.attempts, _ = lru.New[hosted, policy.Attempts](limits.remembered) // fails only for a size below 1
	r.totals = newTotals(config.Share)
	r.life, r.end = context.WithCancel(context.Background())
	return r
}

// Run works until ctx ends, and returns nil once all work has stopped.
func (r *Repairer) Run(ctx context.Context) error {
	r.tasks.Go(func() { r.probeResting(ctx) })
	r.tasks.Go(func() { r.totals.run(ctx) })
	for rest, number := sweepScanGap, 0; wait.Sleep(ctx, rest); number++ {
		rest = sweepScanGap - r.scan(ctx, number)
	}
	r.mu.Lock()
	r.end()
	r.mu.Unlock()
	r.tasks.Wait()
	return nil
}

// scan looks at a part of the hosts in each tick. A second's sweeps would otherwise begin together, and hold up a beat.
func (r *Repairer) scan(ctx context.Context, number int) (paused time.Duration) {
	hosts := r.watched()
	part := max(leastScanned, len(hosts)/int(sweepScanGap/tick)+1)
	for i, h := range hosts {
		if i > 0 && i%part == 0 {
			paused += tick
			if !wait.Sleep(ctx, tick) {
				break
			}
		}
		if h.wasConnected && (sitsOut(h.id, number, len(hosts)) || sitsOutIfSilent(h.id, number, len(hosts)) && r.config.Streams().IsSilent(h.id)) {
			continue
		}
		progress, ok := r.config.Streams().Progress(h.id)
		h.wasConnected = progress.Connected
		if ok && h.ctx.Err() == nil {
			h.probeIfDown(time.Now())
			h.sweepIfDue(progress, time.Now())
			if !progress.Connected {
				r.restIfGone(h)
			}
		}
	}
	return paused
}

// Watch takes in the latest state of a host that the node reads. It does not block.
func (r *Repairer) Watch(state model.Host) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.Err() == nil {
		r.wake(state).asleep = nil
	}
}

// Forget stops all work for a host, but for downloads that are under way. It does not block.
func (r *Repairer) Forget(id model.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(id)
}

func (r *Repairer) forget(id model.HostID) {
	if rest := r.resting[id]; rest != nil {
		r.probes.Remove(rest.ticket)
		delete(r.resting, id)
	}
	if h := r.hosts[id]; h != nil {
		h.end()
		delete(r.hosts, id)
	}
}

func (r *Repairer) host(id model.HostID) *host {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hosts[id]
}

func (r *Repairer) watched() []*host {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.hosts))
}

// callSparingly makes a sweep's call to the leader.
func callSparingly[Q, A any](h *host, method rpc.Method[Q, A], request *Q) (*A, error) {
	return callInTurn(h, h.leader, method, request)
}

// readAccounts has more turns for calls that spend their time waiting for a beat.
func (h *host) readAccounts(dids []string) (*model.Accounts, error) {
	turns := h.leader
	if len(dids) <= control.FewAccounts {
		turns = h.leaderForFew
	}
	return callInTurn(h, turns, control.PackedAccounts, &dids)
}

func callInTurn[Q, A any](h *host, turns *wait.Sparing, method rpc.Method[Q, A], request *Q) (reply *A, err error) {
	err = turns.Do(h.ctx, func() (err error) {
		reply, err = control.Call(h.ctx, h.config.Control, method, request)
		return err
	})
	return reply, err
}

func (r *Repairer) account(ctx context.Context, did string) (model.Account, error) {
	accounts, err := control.Call(ctx, r.config.Control, control.Accounts, &[]string{did})
	if err != nil {
		return model.Account{}, err
	}
	return (*accounts)[0], nil
}

// awaitSpareLookup waits for this node's turn, and then for the cluster's, to ask the directory what no event waits for.
func (r *Repairer) awaitSpareLookup(ctx context.Context, lookup control.Spare) error {
	if err := r.lookupRate.Wait(ctx); err != nil {
		return err
	}
	if err := r.spareCalls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.spareCalls.Release(1)
	for {
		if _, err := control.Call(ctx, r.config.Control, control.SpareLookup, &lookup); err == nil || !wait.Sleep(ctx, tick) {
			return err
		}
	}
}

// lookUp has the sequencer resolve a DID again.
func (r *Repairer) lookUp(ctx context.Context, did string) (*model.Identity, error) {
	return control.Call(ctx, r.config.Control, control.Lookup, &did)
}
