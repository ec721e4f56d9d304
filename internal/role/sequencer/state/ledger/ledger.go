// Package ledger is what the parts of the sequencer's state share: the keys of their tables,
// the two rows that all of them change, and the write in progress.
package ledger

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
)

// Ledger is shared by the parts of one state.
type Ledger struct {
	DB *kv.DB
	// Flush brings the store up to date, for those who read it directly. It takes Mu.
	Flush func() error

	// Mu guards the rest, and all that the parts keep in memory.
	Mu            sync.RWMutex
	Totals        Totals
	Policy        Policy
	PolicyChanged bool
	Write         *kv.Write // nil if the store is up to date
	Failure       error     // the first read or write that failed; it stops the node
	At            time.Time // of the command being applied
}

// Check keeps the rules free of error paths: after a failed read the write is thrown away.
func (l *Ledger) Check(err error) {
	if l.Failure == nil {
		l.Failure = err
	}
}

// ClusterVersion is also the format of the keys and the rows.
func (l *Ledger) ClusterVersion() model.ClusterVersion {
	return max(l.Totals.ClusterVersion, model.Version1)
}

// Reached reports whether the entry being applied comes after the move to a version.
// Entries before it must have the effect that they have in the older program.
func (l *Ledger) Reached(version model.ClusterVersion) bool { return l.ClusterVersion() >= version }

// Upgraded reports whether the entry being applied comes after the move to Version2.
// Entries before it must have the effect that they have in a Version1 program.
func (l *Ledger) Upgraded() bool { return l.ClusterVersion() >= model.Version2 }

func (l *Ledger) Bounds() control.Bounds {
	return control.Bounds{Trimmed: l.Totals.Trimmed, Head: l.Totals.Head, Jumps: l.Totals.Jumps, Restored: l.Totals.RestoredHead, Admitted: l.Totals.Admitted, Unrecorded: l.Totals.UpgradedAfter, NextMicros: l.Totals.NextMicros, Dating: l.Totals.Dating, TrimmedMicros: l.Totals.TrimmedMicros, Rewritten: l.Totals.Rewritten, Redactions: l.Totals.Redactions}
}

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
	Setback         Setback              `cbor:",omitzero"`  // the last; zero before Version6
	RulingsSought   Setback              `cbor:",omitzero"`  // the last whose lost rulings have been asked for
	Answered        model.Seq            `cbor:",omitempty"` // the Seq of the last that has asked about other branches; 0 before Version8
	Admitted        model.Seq            `cbor:",omitempty"` // Bounds.Admitted; 0 before Version8
	Unshown         model.SeqRange       `cbor:",omitzero"`  // the newest run of pieces
	Moved           Moves                `cbor:",omitzero"`
	Reissued        uint64               `cbor:",omitempty"` // how many unknown files have been given new ids
	HomesMended     bool                 `cbor:",omitempty"` // no account is left as a version before 5 could leave it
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

// InParallel divides n items into at most so many runs, each of at least grain.
func InParallel(n, grain, runs int, run func(from, to int) error) error {
	runs = min(n/grain, runs)
	if runs <= 1 {
		return run(0, n)
	}
	var group errgroup.Group
	for i := range runs {
		group.Go(func() error { return run(n*i/runs, n*(i+1)/runs) })
	}
	return group.Wait()
}

// Table is the first byte of a key. Numbers in keys are big-endian.
type Table byte

const (
	Accounts     Table = 'a'      // DID: account, until its range has a file
	Journal      Table = kv.Queue // position: changed accounts
	RangesRow    Table = 'G'      // the accounts' files
	Arrivals     Table = 'A'      // number: DID
	HostProgress Table = 'c'      // host id: hostProgress
	DebtReviews  Table = 'b'      // log time, DID: nothing
	Debts        Table = 'd'      // DID: the records that it owes to consumers
	Copied       Table = 'C'      // DID: the model.Head of the records that consumers have, if that is not the account's
	Outdated     Table = 'D'      // DID: nothing, until the log says that its kept records are
	ListedCopies Table = 'L'      // DID: the model.Head of its kept records, until the feed has one
	Unproved     Table = 'X'      // DID: nothing, from a change that may have outdated its kept records until its entry opens
	Spared       Table = 'Z'      // DID: nothing, from a gap in the kept files that it may have written in until its entry opens
	Unkept       Table = 'N'      // DID: nothing, from when the budget leaves a record out until its records are owed
	Headless     Table = 'V'      // DID: the model.HostID that has it with no known head, until records are kept
	Debtors      Table = 'k'      // host id, DID: nothing
	SetAside     Table = 'Y'      // host id, DID: model.SetAside
	Evicted      Table = 'E'      // host's name, 0, DID: nothing
	Rehoming     Table = 'H'      // host's name: nothing, while it has been added and has evicted accounts
	Extents      Table = 'e'      // extent id: Row
	Changes      Table = 'f'      // period, DID: model.Identity
	TotalsRow    Table = 'g'      // totals
	Hosts        Table = 'h'      // host id: hostSettings
	Homes        Table = 'i'      // host id, DID: nothing
	Held         Table = 'l'      // host id, DID: nothing
	KeepingRow   Table = 'K'      // how the kept records stand
	KeptFiles    Table = 'F'      // tier and last seq: model.KeptFile
	Imports      Table = 'I'      // DID: nothing, while their import has yet to fetch it
	Amendments   Table = 'M'      // log time, DID: nothing; the directory changed its host or key then
	Marks        Table = 'm'      // host id, DID: nothing
	Nodes        Table = 'n'      // node id: nodeRow
	Owed         Table = 'j'      // log time, DID: nothing; an #identity is due then
	Withheld     Table = 'W'      // log time, DID: nothing; a status has waited too long for its host by then
	Stranded     Table = 'S'      // log time, DID: nothing; its stranded commits are to be tried again then
	Order        Table = 'o'      // last seq: model.OrderRecord
	Parked       Table = 'p'      // DID, 0 or for a stranded one 1, since, rev, kind: parkedCommit
	PolicyRow    Table = 'q'      // policy
	QuietSpans   Table = 'Q'      // model.FilterID: its model.QuietSpans
	Redactions   Table = 'r'      // number: model.Redaction
	Rulings      Table = 'R'      // stamp: model.Ruling
	Rejected     Table = 'x'      // branch: the model.RulingStamp up to which an operator has rejected its rulings
	Acts         Table = 'T'      // time, newest first: model.Act
	Segments     Table = 'w'      // last seq: model.Segment
	Notices      Table = 'u'      // DID: the times of its earlier notices
	Chunks       Table = 's'      // last seq: Chunk
	Takedowns    Table = 't'      // DID: nothing
	Unshown      Table = 'U'      // last seq: a model.SeqRange of pieces
	BackupsRow   Table = 'P'      // storage.Backups
	Replaced     Table = 'B'      // extent id: storage.ReplacedFile
	Grants       Table = 'y'      // kind and name: model.Grant
	Usage        Table = 'z'      // day, in a ring: the day, and its access.Page
	ExportsRow   Table = '$'      // each large model.ExportTally, by its total's name
	VersionRow   Table = 'v'      // model.ClusterVersion
)

func (t Table) Key() []byte { return []byte{byte(t)} }

func (t Table) ByName(name string) []byte { return append(t.Key(), name...) }

func (t Table) ByNumber(n uint64) []byte { return append(t.Key(), Number(n)...) }

func (t Table) ByHost(host model.HostID, did string) []byte {
	return append(t.ByNumber(uint64(host)), did...)
}

// CutHost splits what follows the table in a key of ByHost.
func CutHost(rest []byte) (host model.HostID, did string) {
	return model.HostID(binary.BigEndian.Uint64(rest)), string(rest[8:])
}

func Number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// Into returns a function that decodes a value into row.
func Into(row any) func([]byte) error {
	return func(value []byte) error { return codec.Unmarshal(value, row) }
}

// EachRow decodes rows in key order until visit returns false.
func EachRow[Row any](r kv.Reader, prefix, from []byte, visit func(rest []byte, row *Row) bool) error {
	return r.Scan(prefix, from, func(rest, value []byte) (bool, error) {
		row := new(Row)
		if err := codec.Unmarshal(value, row); err != nil {
			return false, err
		}
		return visit(rest, row), nil
	})
}

func StoreRows[ID ~uint64, Row any](w kv.Changes, t Table, rows map[ID]*Row, dirty map[ID]bool) {
	for id := range dirty {
		if row := rows[id]; row != nil {
			w.Set(t.ByNumber(uint64(id)), codec.Marshal(row))
		} else {
			w.Delete(t.ByNumber(uint64(id)))
		}
	}
	clear(dirty)
}
