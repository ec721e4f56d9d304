package control

import (
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// ErrHostBanned refuses a host that is banned, by name or by domain.
	ErrHostBanned = rpc.NewError("the host is banned")
	// ErrCrawlClosed refuses a new host that no operator asked for.
	ErrCrawlClosed = rpc.NewError("this relay takes no new hosts")
	// ErrUnsafe refuses a change to the cluster that would lose data or stop the feed.
	ErrUnsafe = rpc.NewError("refused as unsafe")
)

// Hosts that no operator asked for are added at NewHostRate a second, after a burst.
const NewHostRate, NewHostBurst = 1, 200

// MaxPage is the most items in a page.
const MaxPage = 1000

// PageLimit is what a request's Limit means.
func PageLimit(limit int) int {
	if limit < 1 || limit > MaxPage {
		return MaxPage
	}
	return limit
}

// Calls behind the public and admin APIs. Host names in them are normalised.
var (
	// Admissible tells, without changing anything, whether anyone may ask for a host to be crawled.
	Admissible = rpc.Method[string, None]{Name: "sequencer.Admissible"}
	// CrawlHosts adds new hosts, and has known ones redialled.
	CrawlHosts = rpc.Method[Crawl, Crawled]{Name: "sequencer.CrawlHosts", Lane: rpc.Bulk}
	// GetHost gives ErrNotFound for an unknown name.
	GetHost = rpc.Method[string, HostInfo]{Name: "sequencer.GetHost", Lane: rpc.Bulk}
	// ListHosts pages through hosts.
	ListHosts = rpc.Method[HostQuery, HostPage]{Name: "sequencer.ListHosts", Lane: rpc.Bulk}
	// ListAccounts pages through the accounts that have a head. A page can be
	// short, or empty, and still have a Next.
	ListAccounts = rpc.Method[Page, AccountPage]{Name: "sequencer.ListAccounts", Lane: rpc.Bulk}
	// ListTakedowns pages through the accounts that are taken down.
	ListTakedowns = rpc.Method[Page, AccountPage]{Name: "sequencer.ListTakedowns", Lane: rpc.Bulk}
	// Moderate records an operator's decision.
	Moderate = rpc.Method[Moderation, None]{Name: "sequencer.Moderate"}
	// GetPolicy returns the standing decisions that concern no one host or account.
	GetPolicy = rpc.Method[None, Policy]{Name: "sequencer.GetPolicy"}
	// GetStatus describes the cluster.
	GetStatus = rpc.Method[None, ClusterStatus]{Name: "sequencer.GetStatus", Lane: rpc.Bulk}
	// Drain starts or stops the emptying of a node. GetStatus shows its progress.
	Drain = rpc.Method[NodeChange, None]{Name: "sequencer.Drain"}
	// Remove drops a node for good. It gives ErrUnsafe until the node holds nothing that is needed.
	Remove = rpc.Method[model.NodeID, None]{Name: "sequencer.Remove"}
)

// Crawl names hosts to read. A new one starts at Cursor: 0, or model.Live.
type Crawl struct {
	Names      []string
	Cursor     int64
	ByOperator bool
	Listed     bool `cbor:",omitempty"` // by --hosts-from
}

// Vouches reports that the hosts are no strangers.
func (c *Crawl) Vouches() bool { return c.ByOperator || c.Listed }

// Crawled counts the hosts that were new. Banned ones are left out: a request
// for one host alone then fails, and a longer one does not.
type Crawled struct{ Added int }

// HostInfo is all that is known of a host.
type HostInfo struct {
	model.Host
	Report model.HostReport // zero until the node that reads it has reported
	Status HostStatus
}

// HostStatus is a host's state, as the sync API names it.
type HostStatus string

const (
	HostActive    HostStatus = "active"
	HostIdle      HostStatus = "idle" // connected, with no event for an hour or since it connected
	HostOffline   HostStatus = "offline"
	HostThrottled HostStatus = "throttled"
	HostBanned    HostStatus = "banned"
)

// HostQuery asks for hosts with ids above After, oldest first, or else for the
// first page of the busiest. Search is a part of the name.
type HostQuery struct {
	After   model.HostID
	Limit   int
	Search  string
	Status  HostStatus
	Busiest bool
	// Limited asks for hosts with limits of their own, and RefusedFor for those that lately had a refusal with that label.
	Limited    bool   `cbor:",omitempty"`
	RefusedFor string `cbor:",omitempty"`
}

// HostPage has a Next of 0 on the last page.
type HostPage struct {
	Hosts []HostInfo
	Next  model.HostID
}

// Page asks for up to Limit items whose keys sort after After.
type Page struct {
	After string
	Limit int
}

// AccountPage has an empty Next on the last page.
type AccountPage struct {
	Accounts []model.Account
	Next     string
}

// Moderation is one decision, or with Undo its reversal.
type Moderation struct {
	Action  Action
	Subject string // a DID, a host or a domain
	Undo    bool
	// For LimitHost and LimitDomain. Nil leaves a limit as it is, and 0 lifts it. Undo leaves both to wider rules.
	EventsPerSecond *float64
	Accounts        *int64
}

// Action is a kind of moderation.
type Action uint8

const (
	TakeDownAccount Action = iota + 1
	BanHost
	BanDomain
	LimitHost
	CloseCrawl
	RemoveHost
	// LimitDomain sets the default if its Subject is empty.
	LimitDomain
	// DropBacklog takes a host's cursor away. DropThrough gives it a new one.
	DropBacklog
	// BanConsumer takes a range of addresses, such as 192.0.2.0/24.
	BanConsumer
)

// Policy holds the decisions that concern no one host or account.
type Policy struct {
	CrawlClosed     bool
	BannedDomains   []string
	Limits          []model.DomainLimits // narrowest first
	BannedConsumers []netip.Prefix
	// Dropping are the hosts whose takedown goes on dropping their events, though they have a cursor.
	Dropping []string `cbor:",omitempty"`
}

// NodeChange starts something on a node, or with Undo stops it.
type NodeChange struct {
	Node model.NodeID
	Undo bool
	// OneCopy lets a drain leave a single store.
	OneCopy bool `cbor:",omitempty"`
}

// ClusterStatus is the leader's picture of the cluster.
type ClusterStatus struct {
	Leader     model.NodeID
	Term       uint64
	Nodes      []NodeStatus
	Awaited    model.AwaitedStores `cbor:",omitempty"`
	Zones      []ZoneStatus        `cbor:",omitempty"`
	SyncCopies int
	Retention  time.Duration
	Bounds     Bounds
	Kept       time.Duration // the age of the oldest event
	// Extents counts all extents, and Bytes one copy of them. UnderReplicated
	// counts sealed extents with fewer whole copies on live stores than the
	// cluster can hold, and Unavailable those with none.
	Extents, UnderReplicated, Unavailable int
	Bytes                                 int64
	Hosts                                 map[HostStatus]int
	Leaders                               Leaders
	LiveRate                              LiveRate
	Accounts, Marked, Held                int64
	CutOff                                int64 `cbor:",omitempty"` // accounts whose hosts are offline or throttled
	Window                                WindowStatus
	DirectoryProblem                      string
	Import                                *ImportStatus  `cbor:",omitempty"` // nil unless there is one, or has been
	Records                               *RecordsStatus `cbor:",omitempty"` // nil while none are kept
}

// RecordsStatus is how the kept records stand.
type RecordsStatus struct {
	Kept, Importing model.Patterns
	Imported        int64 // accounts, in the last import
	Rows, Bytes     int64
	Budget, Unkept  int64
	Behind          int64      // events that the files have yet to take in
	Lacking         model.Lack // without the unkept
}

// NodeStatus is a member and what it holds.
type NodeStatus struct {
	model.Node
	Behind  bool `cbor:",omitempty"` // it is a voter that the leader cannot count on just now
	Vitals  Vitals
	Hosts   int
	Extents int
}

// ImportSettings takes over what another relay knew.
var ImportSettings = rpc.Method[Import, Crawled]{Name: "sequencer.ImportSettings", Lane: rpc.Bulk}

// Import only ever adds: a known host keeps its position and the limits that it
// has, and no ban is lifted. So it can be repeated.
type Import struct {
	Hosts         []ImportedHost
	BannedDomains []string
	Takedowns     []string
}

// ImportedHost starts at Cursor, which may be model.Live.
type ImportedHost struct {
	Name   string
	Cursor int64
	Banned bool
	Limits model.Limits
}
