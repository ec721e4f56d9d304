package state

import (
	"encoding/binary"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// table is the first byte of a key. Numbers in keys are big-endian.
type table byte

const (
	accountTable   table = 'a' // DID: account
	progressTable  table = 'c' // host id: hostProgress
	extentTable    table = 'e' // extent id: extentRow
	changeTable    table = 'f' // period, DID: model.Identity
	totalsTable    table = 'g' // totals
	hostTable      table = 'h' // host id: hostSettings
	homeTable      table = 'i' // host id, DID: nothing
	heldTable      table = 'l' // host id, DID: nothing
	markTable      table = 'm' // host id, DID: nothing
	nodeTable      table = 'n' // node id: nodeRow
	orderTable     table = 'o' // last seq: model.OrderRecord
	parkedTable    table = 'p' // DID, 0, since: parkedCommit
	policyTable    table = 'q' // policy
	redactionTable table = 'r' // number: model.Redaction
	segmentTable   table = 'w' // last seq: model.Segment
	noticeTable    table = 'u' // DID: the times of its earlier notices
	chunkTable     table = 's' // last seq: Chunk
	takedownTable  table = 't' // DID: nothing
	versionTable   table = 'v' // model.ClusterVersion
)

func (t table) key() []byte               { return []byte{byte(t)} }
func (t table) byName(name string) []byte { return append(t.key(), name...) }
func (t table) byNumber(n uint64) []byte  { return append(t.key(), number(n)...) }

func (t table) appendName(dst []byte, name string) []byte {
	return append(append(dst, byte(t)), name...)
}

func (t table) byHost(host model.HostID, did string) []byte {
	return append(t.byNumber(uint64(host)), did...)
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func parkedPrefix(did string) []byte { return append(parkedTable.byName(did), 0) }

func parkedKey(did string, since tid.TID) []byte {
	return append(parkedPrefix(did), number(uint64(since))...)
}

// into returns a function that decodes a value into row.
func into(row any) func([]byte) error {
	return func(value []byte) error { return codec.Unmarshal(value, row) }
}

// totals is the state that changes with nearly every entry.
type totals struct {
	Applied         uint64
	Now             time.Duration // log time
	Head, Trimmed   model.Seq
	SealedThrough   model.Seq // order records up to here are in the stores, rewritten or trimmed
	LastMark        uint64
	LastSession     model.Session
	LastExtent      model.ExtentID
	OrderExtents    []model.ExtentID // open, for sealing order records
	DirectoryCursor string
	Import          Import `cbor:",omitzero"`
	ViewVersion     uint64
	SyncCopies      int
	Formed          bool
	Rewritten       model.Seq        `cbor:",omitempty"` // the events up to here are in segments, or trimmed
	Drafts          []Draft          `cbor:",omitempty"` // by seq
	Archive         uint64           `cbor:",omitempty"` // the id of the one that holds the archived segments
	Redactions      model.Redactions `cbor:",omitzero"`
	// RedactedExtents and RedactedAt are LastExtent and Now as of the last redaction.
	RedactedExtents model.ExtentID       `cbor:",omitempty"`
	RedactedAt      time.Duration        `cbor:",omitempty"`
	TrimmedMicros   int64                `cbor:",omitempty"`
	NextMicros      int64                `cbor:",omitempty"` // no event has this time, or a later one
	Untimed         model.Untimed        `cbor:",omitzero"`
	Jumps           []model.Jump         `cbor:",omitempty"`
	UpgradedAfter   model.Seq            `cbor:",omitempty"` // Bounds.Unrecorded, which began as the head at the move to version 2
	ClusterVersion  model.ClusterVersion `cbor:",omitempty"`
}

// policy is what operators have decided.
type policy struct {
	CrawlClosed     bool
	BannedDomains   []string // sorted
	Removed         []model.NodeID
	Limits          []model.DomainLimits `cbor:",omitempty"` // narrowest first
	BannedConsumers []netip.Prefix       `cbor:",omitempty"` // sorted
}

type nodeRow struct {
	model.Node
	Session   model.Session // 0 if none is open
	LastBatch uint64
	Open      []model.ExtentID
}

type extentRow struct {
	model.Extent
	Doubted bool          `cbor:",omitempty"` // it held parked commits when the seq jumped
	LastSeq model.Seq     // the newest event stored in it, or described by it
	Used    time.Duration // log time of its newest use
	Pins    int           // parked commits stored in it
	Segment bool          `cbor:",omitempty"` // it holds a segment or a draft, and goes only with that

	filed   *filing // nil until the catalog has it
	unfiled bool    // it has changed since
}

type hostRow struct {
	hostSettings
	hostProgress
	inherited model.Limits // follows from the policy
}

// hostSettings change seldom, and the host's ingest node is told when they do.
type hostSettings struct {
	ID           model.HostID
	Name         string
	Added        time.Time
	Node         model.NodeID
	Assignment   uint32
	Compared     uint32
	Swept        bool `cbor:",omitempty"`
	Crawls       uint32
	Banned       bool
	DomainBanned bool
	// AddedByBan is set if the host was unknown when it was banned.
	AddedByBan bool `cbor:",omitempty"`
	Limits     model.Limits
	Admission  admission     `cbor:",omitempty"`
	DiskUse    model.DiskUse `cbor:",omitzero"`
	Held       int64         `cbor:",omitempty"`
	Refused    model.Refusal `cbor:",omitzero"`
}

// hostProgress changes with the host's events.
type hostProgress struct {
	_        struct{} `cbor:",toarray"`
	Position model.StreamPosition
	Claimed  model.StreamPosition
	Accounts int64
	Marked   int64
	Parked   int64
	Load     uint64
	LoadAt   time.Duration
}

// account is the stored form of model.Account.
type account struct {
	Identity model.Identity
	Resolved int64 // Unix seconds
	// Home is the host that counts the account, and under which it is marked;
	// 0 until that host has spoken for it.
	Home   model.HostID
	Head   model.Head
	Listed model.Listed
	// Unheard is a recent rev from before its chain began: a refused commit's, and later the since of its first.
	Unheard tid.TID
	// LastCommit and LastNotice are the host's newest events of each sort.
	LastCommit, LastNotice sighting
	HostStatus             model.Status
	Announced              model.Status // what consumers were last told
	StatusSeq              model.Seq
	TakenDown              bool
	Rewound                bool
	Missed                 bool // commits may have gone by while it was inactive
	Refused                bool // its host's last commit was
	Uncounted              bool // it is deleted, and left out of Home's count
	Held                   bool // it turned up while Home had its limit of accounts
	OwesSync               bool // consumers may lack something, so its chain goes on with a #sync
	OwesIdentity           bool // its identity has changed since its last #identity
	WithHost               bool // it was taken down with its whole host
	Mark                   uint64
	Parked                 uint32
	ParkedRev              tid.TID
	ParkedFrom             tid.TID // no parked commit has a lower since
	Trouble                string
	TroubleAt              int64 // Unix seconds
}

// sighting places an event in a host's stream.
type sighting struct {
	Host  model.HostID
	Epoch uint32
	Seq   int64
	Time  int64
}

// spot is where an event's bytes are.
type spot struct {
	Location model.Location
	Index    uint32
	Width    uint8 `cbor:",omitempty"` // the microseconds that it takes; 0 if its ops were not counted
}
