package control

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// ErrKeepingMoved refuses a change that was based on an earlier state of the kept records.
	ErrKeepingMoved = rpc.NewError("the kept records have changed meanwhile")
	// ErrNoRoomToKeep refuses a file for now. The seventh release knows it by this text, which is not for people.
	ErrNoRoomToKeep = rpc.NewError("too few stores are up and have a quarter of their room free, or the bucket is behind")
)

// Calls about kept records.
var (
	// ListKept returns the files that have seqs in a range, and how the kept records stand.
	ListKept = rpc.Method[KeptQuery, KeptList]{Name: "sequencer.ListKept", Lane: rpc.Bulk}
	// BeginKept issues the extent for a file, which is to be put on the first of its stores. It is dropped unless a change soon adds the file.
	BeginKept = rpc.Method[KeptDraft, model.Extent]{Name: "sequencer.BeginKept", Lane: rpc.Bulk}
	// SealKept says that that store has the file, and returns once enough other stores do.
	SealKept = rpc.Method[model.ExtentID, None]{Name: "sequencer.SealKept", Lane: rpc.Bulk}
	// ChangeKept applies all of a change, or nothing.
	ChangeKept = rpc.Method[KeptChange, None]{Name: "sequencer.ChangeKept", Lane: rpc.Bulk}
	// ListImports pages through the accounts to import, from a cursor of listRepos.
	ListImports = rpc.Method[string, ImportPage]{Name: "sequencer.ListImports", Lane: rpc.Bulk}
	// PendingImports pages, by DID, through the accounts before the import's cursor that are yet to be fetched.
	PendingImports = rpc.Method[string, ImportPage]{Name: "sequencer.PendingImports", Lane: rpc.Bulk}
	// FindReader names the host of an account, and the node that reads it. Either may be 0.
	FindReader = rpc.Method[string, HostReader]{Name: "sequencer.FindReader", Lane: rpc.Bulk}
	// ListOwed pages through all the accounts whose records are owed, by DID.
	ListOwed = rpc.Method[Page, OwedPage]{Name: "sequencer.ListOwed", Lane: rpc.Bulk}
	// ListUnkept is ListOwed for those with records that were left out at the budget.
	ListUnkept = rpc.Method[Page, OwedPage]{Name: "sequencer.ListUnkept", Lane: rpc.Bulk}
	// ListUnlisted returns up to MaxPage of the hosts that a Lack counts, from behind one.
	ListUnlisted = rpc.Method[model.HostID, []model.Host]{Name: "sequencer.ListUnlisted", Lane: rpc.Bulk}
)

// Calls about kept files that cannot be read.
var (
	// MissKept names those that the keeper waits for, and returns those of them that an operator has given up.
	MissKept = rpc.Method[[]model.ExtentID, []model.ExtentID]{Name: "sequencer.MissKept", Lane: rpc.Bulk}
	// ListStandIns returns the unknown files that may be kept ones.
	ListStandIns = rpc.Method[None, []StandIn]{Name: "sequencer.ListStandIns", Lane: rpc.Bulk}
)

// KeptStatuses says, for lookups, how some accounts and the kept records stand.
var KeptStatuses = rpc.Method[[]string, KeptStatusesReply]{Name: "sequencer.KeptStandings", Lane: rpc.Bulk}

// KeptStatusesReply has the accounts in the order asked. State, which has no files, is from before they were read, and Head from after.
type KeptStatusesReply struct {
	State    *KeptList
	Accounts []KeptStatus
	Head     model.Seq
}

// KeptStatus says whether an account's kept records may be served.
type KeptStatus struct {
	Known  bool         `cbor:"1,keyasint,omitempty"`
	Status model.Status `cbor:"2,keyasint,omitzero"`
	// Owed is set if some are owed, or were left out at the budget.
	Owed bool `cbor:"3,keyasint,omitempty"`
	// OwedFrom is the epoch of the first scope that this goes for.
	OwedFrom uint64 `cbor:"4,keyasint,omitempty"`
}

// StandIn is one copy of a file that another history has written. Its Store is 0 if that is in the archive.
type StandIn struct {
	OrphanFile
	Store model.NodeID
}

// KeptLag is the age of the oldest event that a backfill may leave to the live feed.
const KeptLag = 4 * time.Second

// MaxKeptListed is the most files in a KeptList.
const MaxKeptListed = 1024

// KeptQuery asks for the fewest files that span some seqs, with none above a tier. Only leaves out those below it.
type KeptQuery struct {
	model.SeqRange
	Tier uint8
	Only bool
}

// KeptList is one moment's state.
type KeptList struct {
	model.Keeping
	Files   []PlacedFile
	Bounds  Bounds
	History uint64 // the ID of the lineage, which a warm start keeps
	// Pauses are the seqs at which an account that became inactive had no row of a deleted record. There are none before Version7.
	Pauses model.SeqRange `cbor:",omitzero"`
	// Lacking and Room are set only in a list for no seqs.
	Lacking model.Lack
	Room    model.KeptRoom `cbor:",omitzero"`
	// Rows and Size are those of all files, and OnStores is the size of those that are not in the archive.
	Rows, Size, OnStores int64
	DigestSize           int64 `cbor:",omitempty"`
}

// Undid reports whether a client that has come as far as a seq may have rows that the relay has lost.
func (l *KeptList) Undid(seq int64) bool {
	_, undone := l.Bounds.Undoing(seq)
	return undone || slices.ContainsFunc(l.Undone, func(r model.SeqRange) bool { return r.After < seq && seq < r.Last })
}

// PlacedFile is a file and where to read it.
type PlacedFile struct {
	model.KeptFile
	// Share is the seqs for which it stands in its list.
	Share  model.SeqRange
	Stores []model.NodeID
	Unheld bool `cbor:",omitempty"` // no store that serves is known to have all of it, or the archive has lost it
}

// KeptDraft is a file that is about to be written.
type KeptDraft struct {
	Size       uint32
	Redactions uint64 // it is refused unless that is all of them
	// Replaces is set if it takes the place of other files. That frees its own room, unless any of them is Archived.
	Replaces bool
	Archived bool `cbor:",omitempty"`
	// Follows is set for the log's next file, for which backfills wait.
	Follows bool `cbor:",omitempty"`
	// Optional is set for a digest, for which nothing waits. The leader takes it out.
	Optional bool `cbor:",omitempty"`
	// Oldest is the first of the files that it replaces, unless it is needed for an erasure or a loss. The leader takes it out.
	Oldest model.ExtentID `cbor:",omitempty"`
	// Along are the earlier drafts of the same change, whose time begins anew.
	Along []model.ExtentID
	// Avoid are the stores that its writer has lately failed to reach. The leader takes it out.
	Avoid []model.NodeID `cbor:",omitempty"`
}

// KeptChange adds sealed drafts to the kept records.
type KeptChange struct {
	Epoch uint64
	// Add may also describe anew a file that Remove names.
	Add    []model.KeptFile `cbor:",omitempty"`
	Remove []model.KeptFile `cbor:",omitempty"`
	Unfit  int64            `cbor:",omitempty"`
	Marked int64            `cbor:",omitempty"`

	Followed *Followed `cbor:",omitempty"`
	Imported *Imported `cbor:",omitempty"`
	// Owed are accounts whose records are to come through the log.
	Owed []string `cbor:",omitempty"`
	// Unkept are accounts with records that were left out at the budget.
	Unkept []string `cbor:",omitempty"`
	// Refuse ends an import that Widens, and is the size of the files that did not fit.
	Refuse int64 `cbor:",omitempty"`
	// Spared are accounts whose rows a gap has made spare.
	Spared []string `cbor:",omitempty"`
	// Returned are active accounts that have written nothing in a gap, and whose rows a pause still hides.
	Returned []string `cbor:",omitempty"`
	// Purge begins one, up to that time. With Broken, it ends the backfills under way.
	Purge int64 `cbor:",omitempty"`
	// Checked moves the background check on.
	Checked *string `cbor:",omitempty"`
	// Broken says that Add lacks rows of Remove that still count, and may have new deaths.
	Broken bool `cbor:",omitempty"`
	// LostAccounts goes with Broken, and counts whose rows those were.
	LostAccounts int64 `cbor:",omitempty"`
	// Lost drops every file. Only logs from before Version7 have it.
	Lost bool `cbor:",omitempty"`
	// Again imports all again, and keeps the rows until that ends.
	Again bool `cbor:",omitempty"`
	// Gap is a seq after which the former scopes lack some of the log.
	Gap int64 `cbor:",omitempty"`
	// LacksDeaths is as in model.Keeping.
	LacksDeaths bool `cbor:",omitempty"`
	// Found are files that were given up, and have been read since.
	Found []model.ExtentID `cbor:",omitempty"`
}

// Followed says that the files now have the events above After, up to Last.
type Followed struct {
	model.SeqRange
	Through int64
	// Lacked takes the place of Earlier, which the keeper had read.
	Lacked, Earlier model.Lack
}

// Imported is the next step of an import.
type Imported struct {
	model.ImportProgress
	Last int64 // the seq of its last row
	// An account is pending from when it is Begun until it is Ended.
	Begun, Ended []string
	Done         bool
	// Ahead are the exports that were not of their accounts' heads, and Listed those of heads that the feed does not have.
	Ahead, Listed []ImportedHead `cbor:",omitempty"`
}

// ImportedHead is that of an account's export.
type ImportedHead struct {
	DID  string
	Head model.Head
}

// ImportPage has active accounts.
type ImportPage struct {
	Accounts []HostedDID
	Next     string
	// CaughtUp is set if no account follows for now, and Final if any that does will owe its records to the log.
	CaughtUp, Final bool
	// Redactions is how many had been made before the accounts were read.
	Redactions uint64
	// Free is what the stores and the budget have left for one copy.
	Free int64 `cbor:",omitempty"`
}

// HostedDID is an account and the name of its host.
type HostedDID struct{ DID, Host string }

// HostReader is a host and its node.
type HostReader struct {
	Host model.HostID
	Node model.NodeID
}

// OwedPage has some accounts, and how many the hosts have in all.
type OwedPage struct {
	DIDs     []string
	Accounts int64
}
