package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Roles are the parts that a relay node can play.
var Roles = []string{"ingest", "store", "sequencer", "edge"}

// Run holds the sections about the relay and its consumers.
type Run struct {
	Relay     Relay           `yaml:"relay"`
	Machines  Machines        `yaml:"machines"`
	Consumers []ConsumerGroup `yaml:"consumers"`
	Apps      []App           `yaml:"apps"`
	Faults    []Fault         `yaml:"faults"`
	// Redactions holds the moments at which one busy account each is redacted.
	Redactions   []time.Duration `yaml:"redactions"`
	RandomFaults RandomFaults    `yaml:"random_faults"`
	Expect       Expect          `yaml:"expect"`
}

// Relay says how to launch the relay. For one that already runs, only Retention counts.
type Relay struct {
	Nodes     []NodeGroup       `yaml:"nodes"`
	Followers []Follower        `yaml:"followers"`
	Retention time.Duration     `yaml:"retention"`
	Flags     []string          `yaml:"flags"`
	Env       map[string]string `yaml:"env"`
	// Bucket has the window kept in an S3 server in the simulator's memory.
	Bucket bool `yaml:"bucket"`
	// LateLabels tells a node its zone only from its first restart on.
	LateLabels bool `yaml:"late_labels"`
	// ReviveAfter, if set, lets others end a node. The run goes on, and starts it again after so long.
	ReviveAfter time.Duration `yaml:"revive_after"`
}

// NodeGroup is Count relay processes with the same settings.
type NodeGroup struct {
	Count int `yaml:"count"`
	// Roles is a subset of the package's Roles. Empty means all.
	Roles []string          `yaml:"roles"`
	Flags []string          `yaml:"flags"`
	Env   map[string]string `yaml:"env"`
	// Cores gives each node that many cores of its own, if the machine has them. CPUs names them instead, as taskset does.
	Cores int    `yaml:"cores"`
	CPUs  string `yaml:"cpus"`
	// OpenFiles lowers each node's limit on open files.
	OpenFiles int `yaml:"open_files"`
	// Zones are dealt out to the nodes in turn, and EachNode sets Zone.
	Zones []string `yaml:"zones"`
	Zone  string   `yaml:"-"`
	// RoundTrip is that to a node in another zone. Of two nodes' the longer counts.
	RoundTrip time.Duration `yaml:"round_trip"`
}

// Has reports whether the group's nodes play a role.
func (g NodeGroup) Has(role string) bool { return len(g.Roles) == 0 || slices.Contains(g.Roles, role) }

// EachNode returns one entry for each process, in the order that numbers them.
func (r Relay) EachNode() []NodeGroup {
	var nodes []NodeGroup
	for _, group := range r.Nodes {
		for i := range max(1, group.Count) {
			if len(group.Zones) > 0 {
				group.Zone = group.Zones[i%len(group.Zones)]
			}
			nodes = append(nodes, group)
		}
	}
	return nodes
}

// Zones returns the names that the nodes have.
func (r Relay) Zones() (zones []string) {
	for _, node := range r.EachNode() {
		if node.Zone != "" && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

// Cores returns the number of cores that the nodes ask for.
func (r Relay) Cores() (cores int) {
	for _, node := range r.EachNode() {
		cores += node.Cores
	}
	for _, follower := range r.Followers {
		cores += follower.Cores
	}
	return cores
}

// ConsumerGroup is Count consumers with the same habits. With none set they are live.
type ConsumerGroup struct {
	Name  string `yaml:"name"`
	Count int    `yaml:"count"`
	// Records makes them read /subscribe, and not the whole feed. Compress is Deflate, Zstd or empty.
	Records  bool   `yaml:"records"`
	Compress string `yaml:"compress"`
	// Collections filters the records feed. DIDs gives each consumer that many accounts of its own to ask for.
	Collections []string `yaml:"collections"`
	DIDs        int      `yaml:"dids"`
	// UnknownDIDs makes those accounts that do not exist, so that the consumer gets nothing.
	UnknownDIDs bool `yaml:"unknown_dids"`
	// Subjects has each ask for the records that refer to so many well-known DIDs.
	Subjects int `yaml:"subjects"`
	// Shards makes consumer i read shard i modulo Shards.
	Shards int `yaml:"shards"`
	// Apart gives the group a process of its own. On several machines all such groups share the last, whose link can be slowed.
	Apart bool `yaml:"apart"`
	// On keeps them to the cluster's edges, or to the followers.
	On string `yaml:"on"`
	// Join is when the consumers connect, from the start of the load.
	Join time.Duration `yaml:"join"`
	// Cursor is where they start. Behind starts them at the event of that long before Join, and Spread spaces them evenly up to it.
	Cursor *int64        `yaml:"cursor"`
	Behind time.Duration `yaml:"behind"`
	Spread bool          `yaml:"spread"`
	// Stall is how long they take no bytes after connecting.
	Stall      time.Duration `yaml:"stall"`
	NeverReads bool          `yaml:"never_reads"`
	// ReadRate caps the bytes that each takes in a second.
	ReadRate Bytes `yaml:"read_rate"`
	// ReconnectAt lists moments at which all of them drop their connections together.
	ReconnectAt []time.Duration `yaml:"reconnect_at"`
	// Away is how long they then stay off. Such a group is timed only by itself, and LiveWithin limits its catching up.
	Away       time.Duration `yaml:"away"`
	LiveWithin time.Duration `yaml:"live_within"`
	// ResumesTLS has each keep its TLS session, and offer that to its next edge.
	ResumesTLS bool `yaml:"resumes_tls"`
	// Keys gives each a key of its own, on a plan that sets every quota, and so high that none is reached.
	Keys bool `yaml:"keys"`
	// Patience is the silence after which they give up an edge. They ping after a third of it.
	Patience time.Duration `yaml:"patience"`
	// WorstP99 limits every 10 s of this group alone.
	WorstP99 time.Duration `yaml:"worst_p99"`
}

// Live reports whether the group follows the head from the start, and so counts towards latency.
func (g ConsumerGroup) Live() bool {
	return g.Join == 0 && g.Cursor == nil && g.Behind == 0 && g.Stall == 0 && !g.NeverReads && g.ReadRate == 0
}

// Expect holds the limits that a run is judged by. A limit of zero is not judged.
type Expect struct {
	// P99 limits the whole run, and WorstP99 every 10 s of it, for all healthy hosts and for the small ones alone.
	P99      time.Duration `yaml:"p99"`
	WorstP99 time.Duration `yaml:"worst_p99"`
	// Settle is how long the feed may make no progress before what is missing counts as lost.
	Settle time.Duration `yaml:"settle"`
	// Replays is the most edges that the log is replayed from at the end.
	Replays int `yaml:"replays"`
	// ReplayReaders, if set, makes that one replay, which up to so many processes of consumers share.
	ReplayReaders int `yaml:"replay_readers"`
	// Outage says that someone else stops the whole relay once during the run.
	Outage bool `yaml:"outage"`
	// WaitsForDirectory has each outage of the directory timed as one of the whole relay is.
	WaitsForDirectory bool `yaml:"waits_for_directory"`
	// ConnectWithin and CaughtUpP99 limit the recovery from each total outage.
	ConnectWithin time.Duration `yaml:"connect_within"`
	CaughtUpP99   time.Duration `yaml:"caught_up_p99"`
	// Resyncs is the most #sync events of the relay's own.
	Resyncs int `yaml:"resyncs"`
	// Exported is the most that the relay may fetch of repositories, but for those of hosts with a window of their own.
	Exported Bytes `yaml:"exported"`
	// Memory limits each node. MemoryGrowth limits the largest one's rise from the first misbehaviour on.
	Memory       Bytes `yaml:"memory"`
	MemoryGrowth Bytes `yaml:"memory_growth"`
	// Crossing limits the bytes between zones during the load, for each byte of the whole feed.
	Crossing float64 `yaml:"crossing"`
	// KnownIdentities says that the relay has imported the directory, and needs no lookup for an account that is well.
	KnownIdentities bool `yaml:"known_identities"`
	// DuringImport starts the run without waiting for a relay that mirrors the directory.
	DuringImport bool `yaml:"during_import"`
	// HostStatus has the relay's own account of each host judged.
	HostStatus bool `yaml:"host_status"`
}

func defaultRun() Run {
	return Run{
		Relay:        Relay{Nodes: []NodeGroup{{Count: 1}}, Retention: 72 * time.Hour},
		Consumers:    []ConsumerGroup{{Name: "live", Count: 1}},
		Machines:     Machines{Network: 1, Consumers: 1, Cores: 4},
		RandomFaults: RandomFaults{For: 3 * time.Second},
		Expect:       Expect{P99: 2 * time.Second, Settle: 45 * time.Second, Replays: 3},
	}
}

func (s *Scenario) validateRun() error {
	errs := []error{
		within("relay.retention", s.Relay.Retention, time.Second, 365*24*time.Hour),
		within("expect.p99", s.Expect.P99, 0, time.Hour),
		within("expect.worst_p99", s.Expect.WorstP99, 0, time.Hour),
		within("expect.connect_within", s.Expect.ConnectWithin, 0, time.Hour),
		within("expect.caught_up_p99", s.Expect.CaughtUpP99, 0, time.Hour),
		within("expect.crossing", s.Expect.Crossing, 0, 1000),
		within("expect.resyncs", s.Expect.Resyncs, 0, 1<<30),
		within("expect.settle", s.Expect.Settle, time.Second, maxDuration),
		within("expect.replays", s.Expect.Replays, 0, 1000),
		within("expect.replay_readers", s.Expect.ReplayReaders, 0, 1000),
	}
	for i, group := range s.Consumers {
		errs = append(errs, group.validate(fmt.Sprintf("consumers[%d].", i)))
	}
	errs = append(errs, s.validateFeeds(), s.validateFollowers(), s.Machines.validate())
	if err := s.Relay.validate(); err != nil {
		return errors.Join(append(errs, err)...)
	}
	return errors.Join(append(errs, s.validateFaults())...)
}

func (r Relay) validate() error {
	var errs []error
	for i, group := range r.Nodes {
		name := fmt.Sprintf("relay.nodes[%d].", i)
		errs = append(errs, within(name+"count", group.Count, 0, 2000), within(name+"cores", group.Cores, 0, 1024), within(name+"round_trip", group.RoundTrip, 0, time.Second))
		for _, role := range group.Roles {
			errs = append(errs, oneOf(name+"roles", role, Roles))
		}
	}
	for _, role := range Roles {
		if !slices.ContainsFunc(r.Nodes, func(g NodeGroup) bool { return g.Has(role) }) {
			errs = append(errs, fmt.Errorf("relay.nodes has no node with the role %s", role))
		}
	}
	return errors.Join(errs...)
}

func (g ConsumerGroup) validate(name string) error {
	errs := []error{
		within(name+"count", g.Count, 0, 100_000),
		within(name+"shards", g.Shards, 0, max(1, g.Count)),
		within(name+"join", g.Join, 0, maxDuration),
		within(name+"behind", g.Behind, 0, maxDuration),
		within(name+"stall", g.Stall, 0, maxDuration),
		within(name+"away", g.Away, 0, maxDuration),
		within(name+"live_within", g.LiveWithin, 0, maxDuration),
		within(name+"patience", g.Patience, 0, maxDuration),
		within(name+"worst_p99", g.WorstP99, 0, time.Hour),
	}
	if g.Away > 0 && len(g.ReconnectAt) == 0 || g.LiveWithin > 0 && g.Away == 0 {
		errs = append(errs, fmt.Errorf("%slive_within needs away, and that needs reconnect_at", name))
	}
	if !g.Live() && g.WorstP99+g.LiveWithin > 0 {
		errs = append(errs, fmt.Errorf("%sworst_p99 and live_within are only for a live group", name))
	}
	if g.Cursor != nil {
		errs = append(errs, within(name+"cursor", *g.Cursor, 0, 1<<53))
		if g.Behind != 0 {
			errs = append(errs, fmt.Errorf("%scursor and %sbehind both say where to start; keep one", name, name))
		}
	}
	if !slices.IsSorted(g.ReconnectAt) {
		errs = append(errs, fmt.Errorf("%sreconnect_at must be in rising order", name))
	}
	return errors.Join(errs...)
}

// oneOf reports a value that is not among the allowed ones.
func oneOf[T ~string](name string, value T, allowed []T) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, and must be one of %v", name, value, allowed)
}
