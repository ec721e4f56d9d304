package state

import (
	"cmp"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/legacy"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/members"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Command is one entry of the log. Exactly one of its actions is set.
type Command struct {
	// At is the cluster's time. It dates events and notes, and ages nothing.
	At time.Time

	Batch        *model.Batch         `cbor:",omitempty"`
	Batches      []*model.Batch       `cbor:",omitempty"` // those of one beat; needs Version6
	BeginSession *model.NodeID        `cbor:",omitempty"`
	OpenExtent   *OpenExtent          `cbor:",omitempty"`
	Identities   *Identities          `cbor:",omitempty"`
	Imported     *Imported            `cbor:",omitempty"` // needs Version6
	Suspect      *control.Suspicion   `cbor:",omitempty"`
	Conclude     *legacy.Finding      `cbor:",omitempty"` // up to Version5
	Finding      *model.Finding       `cbor:",omitempty"` // needs Version6
	ReleaseMore  bool                 `cbor:",omitempty"` // needs Version9
	Compared     *control.Comparison  `cbor:",omitempty"`
	Listing      *control.Listing     `cbor:",omitempty"`
	Copies       *control.StoreReport `cbor:",omitempty"`
	Place        []Placement          `cbor:",omitempty"`
	Assign       []Assignment         `cbor:",omitempty"`
	SetNodes     []model.Node         `cbor:",omitempty"`
	RemoveNode   *RemoveNode          `cbor:",omitempty"`
	Disband      bool                 `cbor:",omitempty"` // applied at a restore, and never replicated
	Awaited      []model.Node         `cbor:",omitempty"` // goes with Disband: stores that the state may not know
	NoteVoters   bool                 `cbor:",omitempty"` // goes with Disband, at any version
	Tick         *Tick                `cbor:",omitempty"`
	Undated      bool                 `cbor:",omitempty"` // goes with Tick, from Version5 on: At is not proved, so it makes no event
	Clocks       *model.ClockRecord   `cbor:",omitempty"` // alone or with Tick, from Version5 on
	Repark       []Repark             `cbor:",omitempty"` // needs Version5
	SealOrder    *Chunk               `cbor:",omitempty"`
	FirstSeq     model.Seq            `cbor:",omitempty"` // the next seq is at least this
	Strides      *int64               `cbor:",omitempty"` // goes with FirstSeq, from Version5 on
	History      *model.History       `cbor:",omitempty"` // alone or with FirstSeq, from Version6 on
	Formed       bool                 `cbor:",omitempty"` // the first voters are in place
	Crawl        *control.Crawl       `cbor:",omitempty"`
	Hosts        *HostChanges         `cbor:",omitempty"`
	Moderate     *control.Moderation  `cbor:",omitempty"`
	Drop         *control.Drop        `cbor:",omitempty"` // needs Version6
	TakeDown     *HostTakedown        `cbor:",omitempty"`
	Import       *control.Import      `cbor:",omitempty"`
	Segment      *SegmentChange       `cbor:",omitempty"`
	Redact       *model.Redaction     `cbor:",omitempty"`
	Keep         *storage.KeepCommand `cbor:",omitempty"` // needs Version6
	Quiet        []model.QuietSpan    `cbor:",omitempty"` // needs Version6
	Contest      *model.Contest       `cbor:",omitempty"` // adds to it, or ends it if it is zero; needs Version6
	Moved        model.NodeID         `cbor:",omitempty"` // it began this history on another folder; needs Version6
	Rulings      []model.Ruling       `cbor:",omitempty"` // of a history that was lost; needs Version6
	RepeatLate   bool                 `cbor:",omitempty"` // goes with Rulings, and makes a model.RuledLate if it takes one; needs Version8
	Restate      []model.Ruling       `cbor:",omitempty"` // of what is in force; needs Version7
	Setback      *Setback             `cbor:",omitempty"` // goes with FirstSeq, from Version6 on
	Sought       *Setback             `cbor:",omitempty"` // its Rulings have all been given; needs Version6
	Reject       *model.BranchEnd     `cbor:",omitempty"` // rulings that an operator does not want; needs Version8
	Answered     model.Seq            `cbor:",omitempty"` // no question is left of the Setback to this seq; needs Version8
	AdmitCursors model.Seq            `cbor:",omitempty"` // those in the jumps up to this seq may go on; needs Version8
	OneCopy      bool                 `cbor:",omitempty"` // goes with SetNodes that drain the last store but one; needs Version8
	Grant        *model.Grant         `cbor:",omitempty"` // needs Version8
	Act          *model.Act           `cbor:",omitempty"` // alone, or with the operator's change that it names; needs Version8
	Usage        *UsagePage           `cbor:",omitempty"` // needs Version8
	Erased       uint64               `cbor:",omitempty"` // so many redactions have left no bytes
	Upgrade      model.ClusterVersion `cbor:",omitempty"`
	Jumps        []model.Jump         `cbor:",omitempty"` // goes with Upgrade: those that the leader knows of
	Retention    time.Duration        `cbor:",omitempty"` // goes with Upgrade to Version5: the longest that the leader has seen
	Gaps         []model.Jump         `cbor:",omitempty"` // goes with Upgrade: what Machine.Gaps gave

	ExportTallies map[string]model.ExportTally `cbor:"ExportDebts,omitempty"` // all that are saved; needs Version8

	// Result is set when the command is applied.
	Result Result `cbor:"-"`
}

// Result is what a command gave. A command that gives Err may still have changed the state.
type Result struct {
	Err      error
	Receipt  model.Receipt
	Batches  []Result // one for each of the command's
	Session  model.Session
	Extent   model.Extent
	Account  model.Account
	Segment  model.Segment
	Added    int
	Released int // about how many bytes of parked commits it has let out
	More     int // if above 0, the command has released about so many bytes, and is to be given again
}

// The parts define what their own commands hold.
type (
	Identities     = accounts.Identities
	IdentityChange = accounts.IdentityChange
	Imported       = accounts.Imported
	Repark         = accounts.Repark
	HostTakedown   = accounts.HostTakedown
	Assignment     = hosts.Assignment
	OpenExtent     = members.OpenExtent
	RemoveNode     = members.RemoveNode
	Placement      = storage.Placement
	SegmentChange  = storage.SegmentChange
	Tick           = storage.Tick
	Chunk          = storage.Chunk
	Draft          = ledger.Draft
	Import         = ledger.Import
	Setback        = ledger.Setback
)

// HostChanges are the leader's upkeep of the host table.
type HostChanges struct {
	Stored   []hosts.HostStored  `cbor:",omitempty"`
	Lags     []hosts.HostLag     `cbor:",omitempty"`
	Expire   []HostExpiry        `cbor:",omitempty"`
	Refused  []hosts.HostRefused `cbor:",omitempty"`
	Release  []string            `cbor:",omitempty"` // held accounts
	Rate     *control.LiveRate   `cbor:",omitempty"` // it needs Version6
	Dormancy *hosts.Dormancy     `cbor:",omitempty"`
	Mend     *accounts.Mending   `cbor:",omitempty"` // it needs Version5
}

// HostExpiry forgets a host that has never sent an event. A candidate first loses the accounts named.
type HostExpiry struct {
	Name string
	DIDs []string `cbor:",omitempty"`
}

// MayAnnounce reports whether an operator's command, or one of the leader's own, can put an event on the feed.
func (c *Command) MayAnnounce() bool {
	return c.ReleaseMore || c.Rulings != nil || c.TakeDown != nil || c.Redact != nil || c.Import != nil && len(c.Import.Takedowns) > 0 || c.Moderate != nil && c.Moderate.Action == control.TakeDownAccount ||
		c.Hosts != nil && (len(c.Hosts.Release) > 0 || c.Hosts.Mend != nil)
}

func (c *Command) identities() *Identities { return cmp.Or(c.Identities, (*Identities)(c.Imported)) }

// appendDIDs adds the accounts that the command will read, so that they can be fetched ahead.
func (c *Command) appendDIDs(dids []string) []string {
	switch {
	case c.Batch != nil:
		dids = appendClaimed(dids, c.Batch)
	case c.Batches != nil:
		dids = appendClaimed(dids, c.Batches...)
	case c.identities() != nil:
		for _, change := range c.identities().Changes {
			dids = append(dids, change.DID)
		}
	case c.Redact != nil:
		dids = append(dids, c.Redact.DIDs...)
	case c.Listing != nil:
		for i := range c.Listing.Accounts {
			dids = append(dids, c.Listing.Accounts[i].DID)
		}
	case c.Suspect != nil:
		dids = append(dids, c.Suspect.DIDs...)
	case c.TakeDown != nil:
		dids = append(dids, c.TakeDown.DIDs...)
	case c.Import != nil:
		dids = append(dids, c.Import.Takedowns...)
	case c.Hosts != nil:
		dids = append(dids, c.Hosts.Release...)
	}
	return dids
}

func appendClaimed(dids []string, batches ...*model.Batch) []string {
	for _, b := range batches {
		for i := range b.Claims {
			dids = append(dids, b.Claims[i].DID)
		}
	}
	return dids
}

// Encode returns the command's log entry. Its first byte is the version that a
// program needs to get past it, so an upgrade stops every program that is too old.
func (c *Command) Encode() []byte {
	return append([]byte{byte(max(c.Upgrade, model.Version1))}, codec.Marshal(c)...)
}

func decodeCommand(entry []byte) (*Command, error) {
	if err := checkFormat(model.ClusterVersion(entry[0])); err != nil {
		return nil, err
	}
	c := new(Command)
	if err := codec.UnmarshalStrict(entry[1:], c); err != nil {
		return nil, fmt.Errorf("the sequencer's log holds a command that this program cannot apply: run the same driftwood as the leader: %w", err)
	}
	return c, nil
}

func checkFormat(version model.ClusterVersion) error {
	if version > model.NewestVersion {
		return fmt.Errorf("the sequencer's data has format %d, and this program reads up to %d: run a newer driftwood", version, model.NewestVersion)
	}
	return nil
}
