// Package control is how a node talks to the sequencer: the calls, and a client that
// sends the node's heartbeats and learns from their replies who leads and who is up.
package control

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// ErrNotLeader makes the client try again elsewhere. Callers never see it.
	ErrNotLeader = rpc.NewError("not the leader")
	// ErrSessionOver means that nothing more of the session will be accepted.
	// Ingest begins a new one, and stores and submits its unconfirmed batches again.
	ErrSessionOver = rpc.NewError("ingest session is over")
	// ErrNoStores means that too few stores are up and have room. Try again.
	ErrNoStores = rpc.NewError("too few stores are up and have room")
	// ErrDirectoryUnavailable means that a lookup got no answer, which is not
	// the same as an answer of "no such DID". Try again.
	ErrDirectoryUnavailable = rpc.NewError("the directory gave no answer")
	// ErrNotFound reports an unknown account, host or node.
	ErrNotFound = rpc.NewError("not found")
)

// None is the request or reply of a call that has no content.
type None struct{}

// Calls of the ingest role.
var (
	// BeginSession ends the node's previous session and seals its extents.
	BeginSession = rpc.Method[model.NodeID, model.Session]{Name: "sequencer.BeginSession"}
	// Submit takes a session's batches in order, and gives a receipt for each in
	// order. After any error but ErrSessionOver, open it again and send every
	// batch that has no receipt.
	Submit = rpc.Stream[model.Batch, model.Receipt]{Name: "sequencer.Submit", Lane: rpc.Live}
	// OpenExtent issues an empty extent to a session.
	OpenExtent = rpc.Method[ExtentRequest, model.Extent]{Name: "sequencer.OpenExtent"}
	// Assignments waits up to a second for a change to a node's hosts.
	Assignments = rpc.Method[AssignmentsRequest, AssignmentsReply]{Name: "sequencer.Assignments", Lane: rpc.Live}
	// ReportHosts passes on the reports that changed. The leader keeps them in
	// memory, so send them all again when HeartbeatReply.Term changes.
	ReportHosts = rpc.Method[[]model.HostReport, None]{Name: "sequencer.ReportHosts", Lane: rpc.Bulk}
	// Identities returns stored identities at once, in the order asked.
	Identities = rpc.Method[[]string, []StoredIdentity]{Name: "sequencer.Identities", Lane: rpc.Live}
	// Lookup asks the directory about a DID, after the call began, and returns once the answer is stored.
	Lookup = rpc.Method[string, model.Identity]{Name: "sequencer.Lookup", Lane: rpc.Live}
	// LookupFor is Lookup for a host's event. Where lookups must wait, hosts take turns.
	LookupFor = rpc.Method[Wanted, model.Identity]{Name: "sequencer.LookupFor", Lane: rpc.Live}
	// SpareLookup returns when the cluster's budget has room for a lookup that no event waits for.
	SpareLookup = rpc.Method[Spare, None]{Name: "sequencer.SpareLookup", Lane: rpc.Bulk}
)

// Wanted is a lookup that a host's event waits for.
type Wanted struct {
	_    struct{} `cbor:",toarray"`
	DID  string
	Host model.HostID
}

// Spare is a lookup that no event waits for.
type Spare struct {
	// Own is set if the caller asks the directory itself, and not by way of Lookup.
	Own bool `cbor:",omitempty"`
}

// ExtentRequest asks for an extent, if possible on stores other than Avoid.
type ExtentRequest struct {
	Node    model.NodeID
	Session model.Session
	Avoid   []model.NodeID
}

// AssignmentsRequest asks what changed after version Since; 0 asks for everything.
type AssignmentsRequest struct {
	Node    model.NodeID
	Session model.Session
	Since   uint64
	// Page, if set, leaves out the dormant hosts that have not changed, but for a page of ids from this one on.
	Page model.HostID `cbor:",omitempty"`
}

// AssignmentsReply lists the hosts that changed in any way but their Position,
// Load and counts of accounts; Marked changes a host only when it leaves or
// returns to 0. A Position is current only for a host whose Assignment is new
// to the session.
type AssignmentsReply struct {
	Version uint64
	Hosts   []model.Host   // assigned to the node, busiest first
	Gone    []model.HostID // not assigned to it; may name hosts that it never had
	// NextPage is 0 after the last. History is the id of the one that the pages are of.
	NextPage model.HostID `cbor:",omitempty"`
	History  uint64       `cbor:",omitempty"`
	// Redactions is how many have been made.
	Redactions uint64 `cbor:",omitempty"`
}

// NotStored, as StoredIdentity.Fresh, says that the account is taken down, so its commits must not reach the stores.
const NotStored time.Duration = -1

// StoredIdentity is an identity as the sequencer has it.
type StoredIdentity struct {
	_        struct{} `cbor:",toarray"`
	Identity model.Identity
	// Fresh is how much longer it may be used. If that is not positive, an event
	// waits for a Lookup that began after it arrived.
	Fresh   time.Duration
	Relayed model.Relayed
}

// Calls that repair accounts.
var (
	// Accounts returns accounts in the order asked. An unknown one has only its DID.
	Accounts = rpc.Method[[]string, []model.Account]{Name: "sequencer.Accounts", Lane: rpc.Bulk}
	// Marked pages through a host's marked accounts, by DID.
	Marked = rpc.Method[AccountsOfHost, []model.Account]{Name: "sequencer.Marked", Lane: rpc.Bulk}
	// Hosted pages through all the accounts that a host has spoken for, by DID.
	Hosted = rpc.Method[AccountsOfHost, []model.Account]{Name: "sequencer.Hosted", Lane: rpc.Bulk}
	// PackedAccounts and HostedDIDs are Accounts and Hosted for sweeps.
	PackedAccounts = rpc.Method[[]string, model.Accounts]{Name: "sequencer.PackedAccounts", Lane: rpc.Bulk}
	HostedDIDs     = rpc.Method[AccountsOfHost, []string]{Name: "sequencer.HostedDIDs", Lane: rpc.Bulk}
	// Suspect marks those of the accounts that are on the host.
	Suspect = rpc.Method[Suspicion, None]{Name: "sequencer.Suspect"}
	// Conclude applies a finding, and returns the account as it then stands.
	Conclude = rpc.Method[model.Finding, model.Account]{Name: "sequencer.Conclude"}
	// Compared records that a host's list was compared in an epoch.
	Compared = rpc.Method[Comparison, None]{Name: "sequencer.Compared"}
)

// AccountsOfHost asks for up to Limit of a host's accounts whose DIDs sort after After.
type AccountsOfHost struct {
	Host  model.HostID
	After string
	Limit int
}

// Suspicion is a reason to check accounts.
type Suspicion struct {
	Host   model.HostID
	DIDs   []string
	Reason string
	// Listed has what the host's list shows of the first of them.
	Listed []model.Listed `cbor:",omitempty"`
	Age    time.Duration  `cbor:",omitempty"` // of that list
	// Named is a later head than the feed has, which the host has named for the only account. It needs Version9.
	Named tid.TID `cbor:",omitempty"`
}

// Comparison names a host's epoch.
type Comparison struct {
	Host  model.HostID
	Epoch uint32
	// Partial, if it is set, is all that changes.
	Partial *bool `cbor:",omitempty"`
	// So is Silent, which is as in model.Landmarks.
	Silent *model.StreamPosition `cbor:",omitempty"`
}

// PlanStore takes a store's news and returns what it should hold.
var PlanStore = rpc.Method[StoreReport, StorePlan]{Name: "sequencer.PlanStore", Lane: rpc.Bulk}

// StoreReport corrects Extent.Whole for one store.
type StoreReport struct {
	Node  model.NodeID
	Whole []model.ExtentID // sealed extents of which it now holds every byte, synced
	Lost  []model.ExtentID // listed as whole, but missing, short or damaged
	Has   uint64           `cbor:",omitempty"` // the Tag of the last plan that it got
	// TakesChanges is set if the store can apply a plan that has only what has changed since that one.
	TakesChanges bool `cbor:",omitempty"`
	// Unplaced are the copies below that plan's Issued which it left out, in rising order.
	Unplaced []model.ExtentID `cbor:"Strays,omitempty"`
	// Open are the extents that are not sealed and of which it has bytes, claimed or not.
	Open []model.ExtentID `cbor:",omitempty"`
	// Tight is set while it has no room for a copy that it was given.
	Tight bool `cbor:",omitempty"`
	// Unwritable are the copies that it has long failed to write, though it has room.
	Unwritable []model.ExtentID `cbor:",omitempty"`
	// Salvaged are the copies that lack records which no store gave, each with the stores whose other records it has.
	Salvaged map[model.ExtentID][]model.NodeID `cbor:",omitempty"`
}

// StorePlan lists every extent whose Stores or Whole names the store. It may
// delete the unplaced copies that it reported, unless they are in Extents or Keep.
type StorePlan struct {
	Extents []model.Extent
	// Changes is set if Extents has only the open ones, and those that have changed since the plan that the store has. Others are then not placed on it.
	Changes bool             `cbor:",omitempty"`
	Others  []model.ExtentID `cbor:",omitempty"`
	Issued  model.ExtentID   // the next id to be issued
	Keep    []model.ExtentID // in rising order
	// Surplus are the other reported ones that are still in use. Each may go once all its Stores have read their copies.
	Surplus []model.Extent `cbor:",omitempty"`
	Tag     uint64
	// Urgent are the drafts that may take the workspace.
	Urgent []model.ExtentID `cbor:",omitempty"`
	// Inherit are files that the state does not know, to be fetched from a store that leaves.
	Inherit []model.Extent `cbor:",omitempty"`
	// Reserved is the size of the store's unlisted files whose room the feed cannot have.
	Reserved int64 `cbor:",omitempty"`
}

// Calls of the edge role.
var (
	// ReadOrder reads the order log, sealed parts included.
	ReadOrder = rpc.Method[OrderRequest, OrderReply]{Name: "sequencer.ReadOrder", Lane: rpc.Live}
	// ConfirmBounds returns bounds that a quorum confirmed after the call began.
	ConfirmBounds = rpc.Method[None, Bounds]{Name: "sequencer.ConfirmBounds"}
)

// OrderRequest asks for records from the one that holds the first seq above
// After. If there is none yet, the reply waits up to Wait.
type OrderRequest struct {
	After model.Seq
	Limit int // records; at most 4,096 are returned
	Wait  time.Duration
	// Renews is set by an OrderFeed that asks for more replies before they run out.
	Renews bool `cbor:",omitempty"`
}

// OrderReply has no records if After is below Bounds.Trimmed. Otherwise a reply
// with none means that no event lies between After and Bounds.Head: the seq may jump.
type OrderReply struct {
	Bounds  Bounds
	Records []model.OrderRecord
	// Cuts are the seqs within Records at which a recent entry of the log ends. Live blocks end there too, on every edge.
	Cuts []model.Seq `cbor:",omitempty"`
	// Segment stands in for Records if After is below Bounds.Rewritten.
	Segment *model.Segment                    `cbor:",omitempty"`
	Stores  map[model.ExtentID][]model.NodeID // whole copies first
}

// Bounds are the ends of the log: it holds the events above Trimmed, up to Head.
type Bounds struct {
	Trimmed model.Seq // the last seq that expired; 0 if none has
	Head    model.Seq
	// TrimmedMicros is the lowest time cursor that has missed nothing: the time of the last op that expired, or just above.
	TrimmedMicros int64 `cbor:",omitempty"`
	// Unshown is how many of the last expired events the whole feed leaves out. Only ConfirmBounds gives it.
	Unshown int64 `cbor:",omitempty"`
	// Provisional says that a jump is yet to come, so that the relay may have had a higher Head. Only ConfirmBounds gives it.
	Provisional bool `cbor:",omitempty"`
	// Rewritten is the last seq that is in a segment.
	Rewritten  model.Seq        `cbor:",omitempty"`
	Redactions model.Redactions `cbor:",omitzero"`
	// Jumps lists, in order, every hole in the seqs above Unrecorded. Older ones date from version 1, or were too many.
	Jumps      []model.Jump `cbor:",omitempty"`
	Restored   model.Seq    `cbor:",omitempty"` // the head at the last restore
	Admitted   model.Seq    `cbor:",omitempty"` // an operator lets the cursors in the jumps up to here go on
	Unrecorded model.Seq    `cbor:",omitempty"`
	Dating     model.Dating `cbor:"Untimed,omitzero"`
	// NextMicros is above the time of every op, and no later op has a lower one.
	NextMicros int64 `cbor:",omitempty"`
}
