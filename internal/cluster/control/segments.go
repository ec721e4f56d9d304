package control

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// ErrTaskOver means that the outcome of a task is no longer wanted.
	ErrTaskOver = rpc.NewError("the segment was replaced, given up or trimmed meanwhile")
	// ErrOtherArchive refuses a store whose archive does not hold the cluster's segments.
	ErrOtherArchive = rpc.NewError("the cluster's segments are in another archive: give every node the same --archive")
)

// Calls with which stores keep up the window. A store works on one task from each of the first
// three at a time, so to ask for a task is to give the last one up.
var (
	// NextRewrite hands out the writing of a new segment.
	NextRewrite = rpc.Method[TaskRequest, Task]{Name: "sequencer.NextRewrite", Lane: rpc.Bulk}
	// NextErasure hands out a search for redacted events, or the writing of a segment without them.
	NextErasure = rpc.Method[TaskRequest, Task]{Name: "sequencer.NextErasure", Lane: rpc.Bulk}
	// NextArchiving hands out an upload, or a sweep of the archive.
	NextArchiving = rpc.Method[TaskRequest, Task]{Name: "sequencer.NextArchiving", Lane: rpc.Bulk}
	// BeginUpload lets a store put a patched segment straight into the archive, or gives ErrTaskOver.
	BeginUpload = rpc.Method[DraftUpload, None]{Name: "sequencer.BeginUpload", Lane: rpc.Bulk}
	// FinishTask takes a task's outcome.
	FinishTask = rpc.Method[Outcome, None]{Name: "sequencer.FinishTask", Lane: rpc.Bulk}
	// Garbage returns those of the archive's objects that no segment uses. They give only ID, History, Last and Size.
	Garbage = rpc.Method[[]model.Segment, []model.Segment]{Name: "sequencer.Garbage", Lane: rpc.Bulk}
	// ArchiveWitnesses returns the oldest and the newest segment that are in the archive, if any is.
	ArchiveWitnesses = rpc.Method[None, []model.Segment]{Name: "sequencer.ArchiveWitnesses", Lane: rpc.Bulk}
	// OfferOrphans returns, in rising order, those of the files that must be kept for now.
	OfferOrphans = rpc.Method[Orphans, []model.ExtentID]{Name: "sequencer.OfferOrphans", Lane: rpc.Bulk}
)

// ListSegments lists up to MaxPage segments with events above a seq. It ends before one for which an orphan stands in.
var ListSegments = rpc.Method[model.Seq, SegmentList]{Name: "sequencer.ListSegments", Lane: rpc.Bulk}

// SegmentList has segments that follow each other, and the bounds that went with them.
type SegmentList struct {
	Bounds   Bounds
	Segments []ListedSegment
}

// ListedSegment has no Stores if it is archived.
type ListedSegment struct {
	model.Segment
	Stores []model.NodeID `cbor:",omitempty"`
}

// Orphans are all the files of a store, or of the archive, that the state does not name.
type Orphans struct {
	Store model.NodeID    // 0 for the archive
	Runs  []model.Segment // of consecutive seqs, in those that are segments
	Files []OrphanFile    `cbor:",omitempty"`
	// Short is how many bytes of room the store wants back.
	Short int64 `cbor:",omitempty"`
	// Listing goes with the archive's.
	Listing *ArchiveListing `cbor:",omitempty"`
}

// ArchiveListing is what one process of a store found in a full sweep.
type ArchiveListing struct {
	Store      model.NodeID
	Run, Sweep uint64
	// Sizes are those of the objects that segments use.
	Sizes map[model.ExtentID]uint32
}

// OrphanFile is one of them.
type OrphanFile struct {
	ID   model.ExtentID
	Size uint32
	// History and Last are the rest of an object's name.
	History uint64    `cbor:",omitempty"`
	Last    model.Seq `cbor:",omitempty"`
	// Problem is why it could not be read, which says nothing of its worth. A Damaged one fails its checksum.
	Problem string `cbor:",omitempty"`
	Damaged bool   `cbor:",omitempty"`
}

// FileCount counts files with all their copies.
type FileCount struct {
	Files int
	Bytes int64
}

// TaskRequest is a store's request for work.
type TaskRequest struct {
	Node model.NodeID
	// FrameBytes is the most that the frames of a new segment should take.
	FrameBytes int64
	// Archives is set if the store was given an archive, and Archive is its id if it can be used.
	Archives bool
	Archive  uint64
	Run      uint64 `cbor:",omitempty"` // names the store's process
	// Problem is why the store's last try failed, and Lost is set if that was because no store has those events.
	Problem string
	Lost    model.SeqRange `cbor:",omitzero"`
	// Listed is as in model.LostError.
	Listed bool `cbor:",omitempty"`
}

// DraftUpload is a store's request, and the draft that it was given, by name.
type DraftUpload struct {
	TaskRequest
	Draft model.Segment
}

// Task has at most one of Write, Search, Upload and Sweep.
type Task struct {
	Write  *model.Segment
	Urgent bool // Write may take the workspace
	// ForGuide is set if Write is of no use without its carried guide.
	ForGuide bool `cbor:",omitempty"`
	// Patch is the segment that Write replaces, if only its Redactions are to change. Consult are carriers whose guides are to be searched.
	Patch   *model.Segment  `cbor:",omitempty"`
	Consult []model.Segment `cbor:",omitempty"`
	Search  []model.Segment
	Upload  *model.Segment
	NoCopy  bool `cbor:",omitempty"` // of Upload is known, so it is no failure to find it gone
	// Newest goes with Upload while the store has not listed the archive. A prefix that lacks it may be an old copy.
	Newest *model.Segment `cbor:",omitempty"`
	Sweep  *Sweep
	Stores map[model.ExtentID][]model.NodeID
	// Skip is the seqs that a written segment may lack, if no store has them.
	Skip model.SeqRange `cbor:",omitzero"`
	// SkipDamage lets it also lack events that the store has long found damaged in every copy.
	SkipDamage bool `cbor:",omitempty"`
	// Redactions are what a search looks for.
	Redactions model.Redactions
}

// Sweep deletes the garbage among the objects of the segments up to a seq.
type Sweep struct {
	Number  uint64
	Through model.Seq
	// Expired ends the events of which no object need be read.
	Expired model.Seq `cbor:",omitempty"`
	// Splits are the last seqs of some segments, at even steps, from which the archive can be listed side by side.
	Splits []model.Seq `cbor:",omitempty"`
	// Unsettled are the retired segments, by name, of which an upload may still arrive. Plugged are those that a plug now stops.
	Unsettled []model.Segment `cbor:"Doubted,omitempty"`
	Plugged   []model.Segment `cbor:",omitempty"`
	// Unfinished is set if some must be looked at again.
	Unfinished bool
	// Kept says why garbage, or its old versions, could not be removed.
	Kept string `cbor:",omitempty"`
}

// UploadPermit is for how long a store sends a segment's bytes after it has asked whether that is Garbage.
const UploadPermit = 5 * time.Second

// NoEnd is above every seq.
const NoEnd model.Seq = math.MaxInt64

// Outcome is what a store did.
type Outcome struct {
	Node model.NodeID
	// Written is synced on the store, and was read back and compared.
	Written *model.Segment
	// Abandoned is a draft that the store could not write.
	Abandoned model.ExtentID
	// Uploaded is in the Archive, with the same bytes. After BeginUpload it is the draft, which no store has.
	Uploaded  *model.Segment
	Archive   uint64
	Unsettled bool `cbor:"Doubted,omitempty"` // an earlier try at it may still arrive
	// Settled is an upload that has failed, and of which no try can still arrive.
	Settled *model.Segment `cbor:",omitempty"`
	// Gone is an upload with NoCopy that is nowhere.
	Gone model.ExtentID `cbor:",omitempty"`
	// Searched says of each segment whether it may hold events that the first Redactions cover.
	Searched   map[model.ExtentID]bool
	Redactions uint64
	Sightings  []Sightings `cbor:",omitempty"` // of the guides that could be consulted
	Swept      *Sweep
}

// Sightings are all the seqs at which a carried guide lists redacted accounts.
type Sightings struct {
	Carrier model.Segment // by name
	Seqs    []model.Seq
}

// Calls that concern lost events.
var (
	// FilesKnown fails until the stores and the archive have told this leader what they hold. Before that, nothing counts as lost.
	FilesKnown = rpc.Method[None, None]{Name: "sequencer.FilesKnown"}
	// GiveUp lets the relay go on without WindowStatus.Lost, or a part, and returns that. It gives ErrUnsafe if there is none.
	GiveUp = rpc.Method[Consent, Loss]{Name: "sequencer.GiveUp"}
	// WhoIsThere is answered from the moment that a node's port is open, while it may still be opening its disk.
	WhoIsThere = rpc.Method[None, model.NodeID]{Name: "node.WhoIsThere"}
)

// Loss is what only an operator can give up.
type Loss struct {
	// SeqRange spans the events at which rewriting has stopped, or else those that the archive lacks, or both if they meet.
	model.SeqRange
	// Doubt says why some of those may yet be read, if they are not simply gone with their stores, or expired.
	Doubt string `cbor:",omitempty"`
	// KeptFiles counts the missing files of kept records.
	KeptFiles int `cbor:",omitempty"`
}

// Consent narrows what is given up. The zero value is for all that the status shows.
type Consent struct {
	// Events, if set, must include all that are shown as lost. No kept file then goes.
	Events model.SeqRange `cbor:",omitzero"`
	// BeyondDoubt refuses a loss that has a Doubt.
	BeyondDoubt bool `cbor:",omitempty"`
	// OnlyKept leaves the events.
	OnlyKept bool `cbor:",omitempty"`
}

// Calls that concern redaction.
var (
	// Redact takes accounts down and redacts their events. It returns once every replay that begins later shows that.
	Redact = rpc.Method[RedactRequest, Redacted]{Name: "sequencer.Redact", Lane: rpc.Bulk}
	// ListRedactions returns some of the redactions whose numbers are above the one given, in order.
	ListRedactions = rpc.Method[uint64, []model.Redaction]{Name: "sequencer.ListRedactions", Lane: rpc.Bulk}
)

// RedactRequest names an account, or a host. A host is banned, and its accounts
// are redacted a page at a time, from those whose DIDs sort after After.
type RedactRequest struct {
	DID, Host, After string
}

// Redacted has an empty Next after the last page.
type Redacted struct {
	Number   uint64 // of the newest redaction
	Accounts int
	Next     string
}

// WindowStatus describes the segments.
type WindowStatus struct {
	Segments, Archived   int
	Events               int64
	Bytes, ArchivedBytes int64 // of one copy
	// Waiting is the age of the oldest event that is in no segment yet.
	Waiting time.Duration
	// Problems are why stores could not do their last tasks.
	Problems []string
	Lost     Loss `cbor:",omitzero"`
	// Surveying is set until the stores that have joined, and the archive, have said what they hold.
	Surveying bool `cbor:",omitempty"`
	// Unknown files are kept because another history wrote them, and Replaced ones because a backup names them.
	Unknown, Replaced FileCount    `cbor:",omitzero"`
	Backups           BackupStatus `cbor:",omitzero"`
	// AwaitsAdoption is set while AdoptArchive has something to do.
	AwaitsAdoption bool `cbor:",omitempty"`
	// ParkedUnavailable counts the extents with no copy on a live store that hold only parked commits.
	ParkedUnavailable int `cbor:",omitempty"`
	// Erasing says what the erasure of redacted events waits for, if any is under way.
	Erasing string
	// Unerasable says what keeps it from ending.
	Unerasable string `cbor:",omitempty"`
	// Revocable is how many of the erased redactions an upload that may still arrive would undo.
	Revocable uint64 `cbor:",omitempty"`
	// Missing counts the segments that the archive lacks and that are not given up, and MissingEvents their events.
	Missing       int   `cbor:",omitempty"`
	MissingEvents int64 `cbor:",omitempty"`
}
