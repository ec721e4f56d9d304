// Package record holds the ground truth of a simulated run: what the hosts sent, and what a correct relay may do with it.
// The network writes it and the checker reads it. It judges nothing itself.
package record

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Kind is the type of an event.
type Kind uint8

// The four kinds of event.
const (
	Commit Kind = iota + 1
	Sync
	Identity
	Account
)

// Verdict says what a correct relay does with an event.
type Verdict uint8

const (
	// Must be delivered, once. If the account has a Fault with Resync set, a commit is also accounted for by a #sync that has its ops,
	// or by coming before the first of the account's delivered commits, or up to a Fault's Forfeit by any later #sync.
	// The other excuse is a Cutoff that came before the relay could have sequenced the commit, if a #sync or the chain then accounts for it.
	Must Verdict = iota + 1
	// May be delivered or dropped.
	May
	// Unsent is a true commit that its host never put on the stream. Only a #sync may name it.
	Unsent
	// Forged must not be delivered: it is not a valid commit by the account's current key (P2).
	Forged
	// WrongHost must not be delivered: the directory named another host before it was sent (P3).
	WrongHost
)

// Event is one event, recorded once however often a host repeats it. It holds no pointer and takes 48 bytes.
type Event struct {
	// Scheduled is when the event was due, in Unix microseconds. It is also the frame's time field and, except
	// with a wrong clock, Rev>>10 (a few microseconds later if one account writes twice in one microsecond).
	Scheduled int64
	// Rev is the TID as an integer, and CID the commit's ShortCID. Both are zero for #identity and #account.
	Rev, CID uint64
	// Blocks is the Checksum of the frame's blocks field.
	Blocks uint32
	// Ops is the AddOp of a commit's ops.
	Ops     uint32
	Account uint32
	// Host is the Index of the host that sent it.
	Host    uint32
	Kind    Kind
	Verdict Verdict
	// Active is what an #account said.
	Active bool
	// Untimed events are late through no fault of the relay: backlog, or from an account or host that misbehaves.
	Untimed bool
}

// Head is the state of an account at the end of the run. Only accounts that had an event have one.
type Head struct {
	Rev, CID uint64
	Account  uint32
	Host     uint32
	Active   bool
	// Reachable says that a correct relay ends at this head: its last delivered commit or #sync names it.
	Reachable bool
}

// Fault is one misbehaviour that touched an account.
type Fault struct {
	Account uint32
	// Kind is the misbehaviour's "kind/variant".
	Kind string
	// At is in Unix microseconds.
	At int64
	// Resync says that a #sync of the relay's own is excusable for this account.
	Resync bool
	// Forfeit is the highest rev that the fault may have kept from the relay, or made it refuse. A #sync may pass over no later commit.
	Forfeit uint64
}

// Cutoff is a moment from which no relay can deliver some of an account's true commits.
type Cutoff struct {
	Account uint32
	// The commits are those with a rev above After, up to Through.
	After, Through uint64
	// At is in Unix microseconds.
	At int64
	// Erased says that their host went back to a backup. Otherwise the directory replaced their host or key.
	Erased bool
	// Blind says that a relay may have been unable to reach the directory at the time.
	Blind bool
}

// Export is one answer to getRepo, as far as it came.
type Export struct {
	DID  string
	Host uint32
	// From is when it was asked for, and To when its last bytes were written, in Unix microseconds.
	From, To int64
	Bytes    int64
}

// Host is one simulated host.
type Host struct {
	Index    uint32
	Name     string
	Accounts int
	// Fault is the "kind/variant" of its misbehaviour, and empty for a healthy host.
	Fault string
	// FirstConnected and LastConnected are when a subscriber came, in Unix microseconds, and zero if none did.
	FirstConnected, LastConnected int64
	// Subscriptions are in order of time. They are kept for the hosts of accounts that misbehave.
	Subscriptions []Subscription
}

// Subscription is one connection to a host's stream. Its times are Unix microseconds.
type Subscription struct {
	// To is zero while it lasts.
	From, To int64
	// First is when the first event that it asked for was put on the stream, and From if it asked for none.
	First int64
}

// Small reports whether the host has ten accounts or fewer.
func (h Host) Small() bool { return h.Accounts <= 10 }

// Healthy reports whether the host behaved throughout.
func (h Host) Healthy() bool { return h.Fault == "" }

// Stats are running totals of one part, or of several added up.
type Stats struct {
	// Commits, Events and Bytes count what was put on the hosts' streams. Events includes Commits.
	Commits, Events, Bytes int64
	// Connected is the number of hosts with a subscriber now, and Connections counts all subscriptions so far.
	Connected, Connections int64
	// Outdated counts subscribers that missed events because the replay window was too small.
	Outdated int64
	// Exports and ExportBytes count getRepo answers. GreedyExportBytes are those of them from hosts with a window of their own.
	Exports, ExportBytes, GreedyExportBytes int64
	// Lookups counts the directory's answers for DIDs. Repeats counts those for a DID that was asked about before.
	Lookups, Repeats int64
	// Described counts the first identities that the directory has handed out, in any way.
	Described int64
	// OverLimit counts the requests for /export that its limit turned away.
	OverLimit int64
	// MostPolls is the most that it served to one address in five minutes, and MostLookups the most lookups in ten seconds.
	MostPolls, MostLookups int64
	// LagP99 and LagMax say how long after its scheduled moment the generator had an event ready to send.
	LagP99, LagMax time.Duration
}

// Add adds another part's totals. The lags become the worse of the two.
func (s *Stats) Add(o Stats) {
	s.Commits += o.Commits
	s.Events += o.Events
	s.Bytes += o.Bytes
	s.Connected += o.Connected
	s.Connections += o.Connections
	s.Outdated += o.Outdated
	s.Exports += o.Exports
	s.ExportBytes += o.ExportBytes
	s.GreedyExportBytes += o.GreedyExportBytes
	s.Lookups += o.Lookups
	s.Described += o.Described
	s.OverLimit += o.OverLimit
	s.MostPolls += o.MostPolls
	s.MostLookups += o.MostLookups
	s.Repeats += o.Repeats
	s.LagP99 = max(s.LagP99, o.LagP99)
	s.LagMax = max(s.LagMax, o.LagMax)
}

// Ledger is the truth about one part of a network, or about several merged.
type Ledger struct {
	// Events of one account are in the order in which they were made. Accounts are interleaved in any order.
	Events  []Event
	Heads   []Head
	Faults  []Fault
	Cutoffs []Cutoff
	Hosts   []Host
	Exports []Export
	// WebAccounts maps each did:web to its account.
	WebAccounts map[string]uint32
	// Lookups holds the number of each account's directory lookups since the load began.
	Lookups map[uint32]uint32
	Stats   Stats
}

// Merge adds another part's ledger.
func (l *Ledger) Merge(o *Ledger) {
	l.Events = append(l.Events, o.Events...)
	l.Heads = append(l.Heads, o.Heads...)
	l.Faults = append(l.Faults, o.Faults...)
	l.Cutoffs = append(l.Cutoffs, o.Cutoffs...)
	l.Hosts = append(l.Hosts, o.Hosts...)
	l.Exports = append(l.Exports, o.Exports...)
	l.WebAccounts = union(l.WebAccounts, o.WebAccounts)
	l.Lookups = union(l.Lookups, o.Lookups)
	l.Stats.Add(o.Stats)
}

func union[K comparable](into, from map[K]uint32) map[K]uint32 {
	if into == nil {
		return maps.Clone(from)
	}
	maps.Copy(into, from)
	return into
}

// Account returns the number of the account that did names.
func (l *Ledger) Account(did string) (uint32, bool) {
	if account, ok := PLCAccount(did); ok {
		return account, true
	}
	account, ok := l.WebAccounts[did]
	return account, ok
}

// ShortCID stands for a CID in the ledger: its last eight bytes. It takes the binary CID or the bare digest.
func ShortCID(cid []byte) uint64 {
	if len(cid) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(cid[len(cid)-8:])
}

// Checksum stands for a frame's blocks field in the ledger.
func Checksum(blocks []byte) uint32 { return crc32.ChecksumIEEE(blocks) }

const mixer = 0x9e3779b97f4a7c15

// HashOp stands for one op. A deletion has a ShortCID of zero.
func HashOp(action string, path []byte, shortCID uint64) uint64 {
	return xxhash.Sum64String(action) + (xxhash.Sum64(path)+shortCID*mixer)*mixer
}

// AddOp extends the digest of a commit's ops, which starts at zero and depends on their order.
func AddOp(digest uint32, op uint64) uint32 { return uint32((uint64(digest)*mixer + op) * mixer >> 32) }
