// Package accounts holds the state of one part's accounts, turns their actions into events, and records the truth about each.
// An account takes no memory until it first acts.
package accounts

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/pds"
	"driftwood.example/driftwood/internal/sim/network/plc"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/network/spool"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Shards is the number of locks. Account n is under lock n % Shards.
const Shards = 1024

// Replica is an account as one host has it. After a migration there are two. A copy is a snapshot.
type Replica struct {
	repo.Repo
	Host uint32
	// Status is empty while the account is active.
	Status string
	// SpellsActive makes its host give the status "active".
	SpellsActive bool
	// Cached, if set, is the repository whose head its host names.
	Cached *repo.Repo
	// Export, if set, answers getRepo in the host's place.
	Export func(http.ResponseWriter, pds.Account, repo.Export)
	// Former marks the replica on a host that the account has left. Unreachable marks a head that no relay can deliver.
	Former, Unreachable bool
	// Known says that a relay could have looked the account up by now.
	Known bool
	cid   uint64
}

type home struct{ host, account uint32 }

type shard struct {
	mu       sync.Mutex
	replicas map[home]*Replica
	events   []record.Event
}

// Store is one part's accounts and hosts. It is safe for concurrent use. Lock order: a shard, then a host or the store.
type Store struct {
	Plan   *layout.Plan
	Shared pds.Shared
	// Names holds every host's NAME:PORT. Hosts holds this part's, and nil for the others.
	Names []string
	Hosts []*pds.Host

	scenario                          *scenario.Scenario
	templates                         templates
	shards                            [Shards]shard
	commits, events, bytes, described atomic.Int64

	mu sync.Mutex
	// guests lists, for each host, the accounts that came from elsewhere.
	guests  map[uint32][]uint32
	faults  []record.Fault
	cutoffs []record.Cutoff
	// sites holds what a host serves in place of its first did:web document, by host.
	sites sync.Map
}

// NewStore returns the untouched accounts of a part.
func NewStore(s *scenario.Scenario, plan *layout.Plan, names []string, part int, frames *spool.Spool) *Store {
	store := &Store{Plan: plan, Names: names, Hosts: make([]*pds.Host, len(names)), scenario: s, guests: map[uint32][]uint32{}}
	store.Shared = pds.Shared{Accounts: store, Spool: frames, Ring: keys.NewRing(s.Seed)}
	for host, name := range names {
		if plan.Part(uint32(host)) == part {
			store.Hosts[host] = pds.NewHost(uint32(host), name, &store.Shared)
		}
	}
	for i := range store.shards {
		store.shards[i].replicas = map[home]*Replica{}
	}
	store.templates = newTemplates(s)
	return store
}

// Fresh returns an account as it starts, on a host. A number beyond the network's gives an account that no directory knows.
func (s *Store) Fresh(host, account uint32) Replica {
	const goldenRatio = 0x9e3779b9
	scattered := account * goldenRatio
	key := keys.Key{Account: account, P256: float64(scattered) < s.scenario.Network.P256Share*(1<<32)}
	return Replica{Repo: repo.New(s.did(account), key, s.templates.pick(scattered>>16, s.struck(account))), Host: host}
}

// struck reports whether a misbehaviour touches the account or its host, so that a relay may fetch its repository.
func (s *Store) struck(account uint32) bool {
	return len(s.Plan.Strikes) > 0 && int(account) < s.Plan.Accounts() && (!s.Plan.Free(account) || s.Plan.HostFault(s.Plan.Home(account)) != "")
}

func (s *Store) did(account uint32) string {
	if int(account) < s.Plan.Accounts() && s.Plan.IsWeb(account) {
		name := s.Names[s.Plan.Home(account)]
		return "did:web:localhost%3A" + name[strings.LastIndexByte(name, ':')+1:]
	}
	return record.PLCDID(s.scenario.Seed, account)
}

func (s *Store) firstIdentity(account uint32) plc.Identity {
	r := s.Fresh(s.Plan.Home(account), account)
	return plc.Identity{DID: r.DID, Key: r.Key, Host: s.Names[r.Host], TLS: s.scenario.Network.TLS}
}

// Genesis returns the identity with which an account starts in the directory, if it does.
func (s *Store) Genesis(account uint32) (plc.Identity, bool) {
	s.described.Add(1)
	if s.Plan.IsWeb(account) || s.Plan.Unborn(account) {
		return plc.Identity{}, false
	}
	return s.firstIdentity(account), true
}

// Edit runs change on a host's replica of an account, under the account's lock. The replica is created if need be.
func (s *Store) Edit(host, account uint32, change func(*Session)) {
	shard := &s.shards[account%Shards]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	r := shard.replicas[home{host, account}]
	if r == nil {
		r = new(s.Fresh(host, account))
		shard.replicas[home{host, account}] = r
		if s.Plan.Home(account) != host {
			s.mu.Lock()
			s.guests[host] = append(s.guests[host], account)
			s.mu.Unlock()
		}
	}
	change(&Session{Replica: r, store: s, shard: shard})
}

func (s *Store) snapshot(host, account uint32) (pds.Account, bool) {
	shard := &s.shards[account%Shards]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if r, ok := shard.replicas[home{host, account}]; ok {
		return pds.Account{Repo: r.Repo, Status: r.Status, SpellsActive: r.SpellsActive, Cached: r.Cached, Export: r.Export}, true
	}
	if int(account) >= s.Plan.Accounts() || s.Plan.Home(account) != host || s.Plan.Unborn(account) {
		return pds.Account{}, false
	}
	return pds.Account{Repo: s.Fresh(host, account).Repo}, true
}

// Find implements pds.Accounts.
func (s *Store) Find(host uint32, did string) (pds.Account, bool) {
	number, isPLC := record.PLCAccount(did)
	if !isPLC {
		number = s.webAccount(did)
	}
	account, ok := s.snapshot(host, number)
	return account, ok && account.Repo.DID == did
}

// List implements pds.Accounts. A host's own accounts come first, and then its guests.
func (s *Store) List(host uint32, position, limit int) (page []pds.Account, next int) {
	s.mu.Lock()
	guests := s.guests[host]
	s.mu.Unlock()
	own := s.Plan.Size(host)
	for ; position < own+len(guests); position++ {
		if len(page) == limit {
			return page, position
		}
		number := s.Plan.First(host) + uint32(position)
		if position >= own {
			number = guests[position-own]
		}
		if account, ok := s.snapshot(host, number); ok && account.Status != "deleted" {
			page = append(page, account)
		}
	}
	return page, 0
}

// AddFault records a misbehaviour.
func (s *Store) AddFault(fault record.Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults, fault)
}

// AddCutoff records that some commits can no longer be relayed.
func (s *Store) AddCutoff(cutoff record.Cutoff) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cutoffs = append(s.cutoffs, cutoff)
}

// Stats returns the totals of the accounts and hosts.
func (s *Store) Stats() record.Stats {
	stats := record.Stats{
		Commits: s.commits.Load(), Events: s.events.Load(), Bytes: s.bytes.Load(), Described: s.described.Load(),
		Connections: s.Shared.Connections.Load(), Outdated: s.Shared.Outdated.Load(),
		Exports: s.Shared.Exports.Load(), ExportBytes: s.Shared.ExportBytes.Load(), GreedyExportBytes: s.Shared.GreedyExportBytes.Load(),
	}
	for _, host := range s.Hosts {
		if host == nil {
			continue
		}
		if connected, _, _ := host.Connections(); connected {
			stats.Connected++
		}
	}
	return stats
}

// Ledger returns the truth so far, without its Stats and Lookups.
func (s *Store) Ledger() *record.Ledger {
	s.mu.Lock()
	ledger := &record.Ledger{Faults: slices.Clone(s.faults), Cutoffs: slices.Clone(s.cutoffs), WebAccounts: map[string]uint32{}}
	s.mu.Unlock()
	events := make([][]record.Event, Shards)
	for i := range s.shards {
		shard := &s.shards[i]
		shard.mu.Lock()
		events[i] = shard.events
		for at, r := range shard.replicas {
			if !r.Former && r.cid != 0 {
				ledger.Heads = append(ledger.Heads, record.Head{
					Rev: uint64(r.Rev), CID: r.cid, Account: at.account, Host: at.host, Active: r.Status == "", Reachable: !r.Unreachable,
				})
			}
		}
		shard.mu.Unlock()
	}
	ledger.Events = slices.Concat(events...)
	struck := map[uint32]bool{}
	for _, strike := range s.Plan.Strikes {
		struck[strike.Host], struck[strike.Peer] = true, true
	}
	for i, host := range s.Hosts {
		if host == nil {
			continue
		}
		index := uint32(i)
		entry := record.Host{Index: index, Name: s.Names[i], Accounts: s.Plan.Size(index), Fault: s.Plan.HostFault(index)}
		_, entry.FirstConnected, entry.LastConnected = host.Connections()
		if struck[index] {
			entry.Subscriptions = host.Subscriptions()
		}
		ledger.Hosts, ledger.Exports = append(ledger.Hosts, entry), append(ledger.Exports, host.Exports()...)
		if first := s.Plan.First(index); s.Plan.IsWeb(first) {
			ledger.WebAccounts[s.did(first)] = first
		}
	}
	return ledger
}
