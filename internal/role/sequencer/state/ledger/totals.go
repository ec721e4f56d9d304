package ledger

import (
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Totals is the state that changes with nearly every entry. Summaries hand copies out, so no item of its lists is edited.
type Totals struct {
	Applied         uint64
	Now             time.Duration // log time
	Head, Trimmed   model.Seq
	SealedThrough   model.Seq // order records up to here are in the stores, rewritten or trimmed
	LastMark        uint64
	LastArrival     uint64 `cbor:",omitempty"` // the last place in listRepos
	Unnumbered      bool   `cbor:",omitempty"` // there are accounts from before Version6
	LastSession     model.Session
	LastExtent      model.ExtentID
	OrderExtents    []model.ExtentID // open, for sealing order records
	DirectoryCursor string
	// DirectoryKept is the Unix time after which the directory may have lost changes, until it is among Distrusted.
	DirectoryKept int64      `cbor:",omitempty"`
	Distrusted    []Distrust `cbor:"Doubts,omitempty"` // by time
	Import        Import     `cbor:",omitzero"`
	ViewVersion   uint64
	SyncCopies    int
	Formed        bool
	Rewritten     model.Seq `cbor:",omitempty"` // the events up to here are in segments, or trimmed
	// GivenUp is the seqs whose lost events a segment may be written without.
	GivenUp    model.SeqRange   `cbor:",omitzero"`
	Drafts     []Draft          `cbor:",omitempty"` // by seq
	Archive    uint64           `cbor:",omitempty"` // the id of the one that holds the archived segments
	Contest    model.Contest    `cbor:",omitzero"`  // of the archive; zero before Version6
	Redactions model.Redactions `cbor:",omitzero"`
	// RedactedExtents and RedactedAt are LastExtent and Now as of the last redaction.
	RedactedExtents model.ExtentID       `cbor:",omitempty"`
	RedactedAt      time.Duration        `cbor:",omitempty"`
	TrimmedMicros   int64                `cbor:",omitempty"`
	NextMicros      int64                `cbor:",omitempty"` // no event has this time, or a later one
	Dating          model.Dating         `cbor:"Untimed,omitzero"`
	Jumps           []model.Jump         `cbor:",omitempty"`
	UpgradedAfter   model.Seq            `cbor:",omitempty"` // Bounds.Unrecorded, which began as the head at the move to version 2
	History         model.History        `cbor:",omitzero"`  // zero before Version6
	Forebear        model.History        `cbor:",omitzero"`  // the one that the last jump began, if another has followed; zero before Version9
	Strides         *int64               `cbor:",omitempty"` // how far jumps land above the clock; nil before the first of Version5
	ClusterVersion  model.ClusterVersion `cbor:",omitempty"`
	Unknown         []UnknownIDs         `cbor:",omitempty"` // by Since
	Awaited         model.AwaitedStores  `cbor:",omitempty"`
	RestoredHead    model.Seq            `cbor:",omitempty"` // Head at the last restore
	RestoredVoters  []model.NodeID       `cbor:",omitempty"` // those that it disbanded
	Retention       Retention            `cbor:",omitzero"`  // zero before Version5
	LiveRate        control.LiveRate     `cbor:",omitzero"`  // as a leader last measured it; zero before Version6
	Rulings         model.RulingSet      `cbor:",omitzero"`  // zero before Version6
	Grants          model.RulingSet      `cbor:",omitzero"`  // those of the Rulings that change one
	Version7Head    model.Seq            `cbor:",omitempty"` // Head at the move to that version
	Version9Head    model.Seq            `cbor:",omitempty"` // likewise
	Setback         Setback              `cbor:",omitzero"`  // the last; zero before Version6
	RulingsSought   Setback              `cbor:",omitzero"`  // the last whose lost rulings have been asked for
	Answered        model.Seq            `cbor:",omitempty"` // the Seq of the last that has asked about other branches; 0 before Version8
	Admitted        model.Seq            `cbor:",omitempty"` // Bounds.Admitted; 0 before Version8
	Unshown         model.SeqRange       `cbor:",omitzero"`  // the newest run of pieces
	Moved           Moves                `cbor:",omitzero"`
	Reissued        uint64               `cbor:",omitempty"` // how many unknown files have been given new ids
	HomesMended     bool                 `cbor:",omitempty"` // no account is left as a version before 5 could leave it
	HostShare       int64                `cbor:",omitempty"` // as of the last tick that gave one; 0 before Version9
	Releasing       int                  `cbor:",omitempty"` // rows of that table; 0 before Version9
	PinsLostUntil   time.Duration        `cbor:",omitempty"` // until this log time, parked commits have lately lost their bytes; 0 before Version9
	ReleasedLast    string               `cbor:",omitempty"` // the one whose turn it last was
	Clocks          model.ClockRecord    `cbor:",omitzero"`  // zero before Version5
}

// Setback is a start from a state that had gone back, and so may lack rulings.
type Setback struct {
	Seq   model.Seq // to which it jumped
	After model.Seq `cbor:",omitempty"` // from which; it needs Version7
	// Archived says that the state had an archive, or that one named a history then.
	Archived bool `cbor:",omitempty"`
	// Skipped says that an operator had it start without the archive.
	Skipped bool `cbor:",omitempty"`
	// Branch is the one in which that state would have put its rulings during a contest. Elsewhere says that it was restored
	// on a node that was none of its voters, so that those may still go on. Both need Version7.
	Branch    uint64 `cbor:",omitempty"`
	Elsewhere bool   `cbor:",omitempty"`
}

// Policy is what operators have decided.
type Policy struct {
	CrawlClosed     bool
	BannedDomains   []string // sorted
	Removed         []model.NodeID
	Limits          []model.DomainLimits `cbor:",omitempty"` // narrowest first
	BannedConsumers []netip.Prefix       `cbor:",omitempty"` // sorted
	// Dropping is as in control.Policy. Drops are those of a lost history that their hosts have yet to be read up to. Both need Version7.
	Dropping []string   `cbor:",omitempty"`
	Drops    []HostDrop `cbor:",omitempty"`
}

// HostDrop is a span of a host's stream.
type HostDrop struct {
	Host string
	model.DroppedSpan
	// Placed says that From is in the stream of the restored cursor, so that their epochs compare.
	Placed bool `cbor:",omitempty"`
	// RemoveBy is set for a removal, and is the log time at which it waits for its host no longer.
	RemoveBy time.Duration `cbor:",omitempty"`
}

// Draft is a segment that no reader uses yet. One store writes it to an extent, and the
// others fetch their copies as they would repair one. It is then swapped in.
type Draft struct {
	model.Segment
	Writer   model.NodeID
	Stores   []model.NodeID
	Replaces model.ExtentID `cbor:",omitempty"` // a segment of the same seqs; 0 if they are still in extents
	Begun    time.Duration
}

// Import is how far the directory's whole feed has been read.
type Import struct {
	Cursor string `cbor:",omitempty"`
	Done   int64  `cbor:",omitempty"` // Unix seconds
	// Round rises with each file of identities, and when one is given up. Only the last round's rows are ever shown,
	// since nothing brings the others up to date. It needs Version8.
	Round int64 `cbor:",omitempty"`
	// Loading is set while a file's rows arrive. The feed is read from Cursor only after them.
	Loading bool `cbor:",omitempty"`
}

// UnderWay reports whether it has begun and not ended.
func (i Import) UnderWay() bool { return i.Cursor != "" && i.Done == 0 }

// Stamp stands in a row for the time of an identity that only the import has stated.
func (i Import) Stamp() int64 { return 1 + i.Round }

// Stamped reports whether a row's time is the Stamp of any round.
func (i Import) Stamped(resolved int64) bool { return 0 < resolved && resolved <= i.Stamp() }

// Hides reports a Stamp whose identity may be years old.
func (i Import) Hides(resolved int64) bool {
	return i.Stamped(resolved) && (i.Done == 0 || resolved != i.Stamp())
}
