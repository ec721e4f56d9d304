package state

import (
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Command is one entry of the log. Exactly one of its actions is set.
type Command struct {
	// At is the cluster's time. It dates events and notes, and ages nothing.
	At time.Time

	Batch        *model.Batch         `cbor:",omitempty"`
	BeginSession *model.NodeID        `cbor:",omitempty"`
	OpenExtent   *OpenExtent          `cbor:",omitempty"`
	Identities   *Identities          `cbor:",omitempty"`
	Suspect      *control.Suspicion   `cbor:",omitempty"`
	Conclude     *model.Finding       `cbor:",omitempty"`
	Compared     *control.Comparison  `cbor:",omitempty"`
	Listing      *control.Listing     `cbor:",omitempty"`
	Copies       *control.StoreReport `cbor:",omitempty"`
	Place        []Placement          `cbor:",omitempty"`
	Assign       []Assignment         `cbor:",omitempty"`
	SetNodes     []model.Node         `cbor:",omitempty"`
	RemoveNode   *RemoveNode          `cbor:",omitempty"`
	Disband      bool                 `cbor:",omitempty"` // applied at a restore, and never replicated
	Tick         *Tick                `cbor:",omitempty"`
	SealOrder    *Chunk               `cbor:",omitempty"`
	FirstSeq     model.Seq            `cbor:",omitempty"` // the next seq is at least this
	Formed       bool                 `cbor:",omitempty"` // the first voters are in place
	Crawl        *control.Crawl       `cbor:",omitempty"`
	Hosts        *HostChanges         `cbor:",omitempty"`
	Moderate     *control.Moderation  `cbor:",omitempty"`
	TakeDown     *HostTakedown        `cbor:",omitempty"`
	Import       *control.Import      `cbor:",omitempty"`
	Segment      *SegmentChange       `cbor:",omitempty"`
	Redact       *model.Redaction     `cbor:",omitempty"`
	Erased       uint64               `cbor:",omitempty"` // so many redactions have left no bytes
	Upgrade      model.ClusterVersion `cbor:",omitempty"`
	Jumps        []model.Jump         `cbor:",omitempty"` // goes with Upgrade: those that the leader knows of
	Gaps         []model.Jump         `cbor:",omitempty"` // goes with Upgrade: what Machine.Gaps gave

	// Result is set when the command is applied.
	Result Result `cbor:"-"`
}

// Result is what a command gave. A command that gives Err may still have changed the state.
type Result struct {
	Err     error
	Receipt model.Receipt
	Session model.Session
	Extent  model.Extent
	Account model.Account
	Segment model.Segment
	Added   int
	More    bool // the command has more to do, and is to be given again
}

// ErrBatchOrder means that a batch came before the one that precedes it.
var ErrBatchOrder = errors.New("batch out of order")

// OpenExtent issues an extent to a session or, with Session 0, to the leader for order records.
type OpenExtent struct {
	Node    model.NodeID
	Session model.Session
	Stores  []model.NodeID
}

// Identities installs what the directory said, and moves its change feed's cursor if one is given.
type Identities struct {
	Changes []IdentityChange
	Cursor  string
	// Import is set if the changes are a page of the import. Its zero value leaves the progress as it is.
	Import *Import `cbor:",omitempty"`
}

// IdentityChange is ignored for an unknown DID unless Create is set.
type IdentityChange struct {
	_        struct{} `cbor:",toarray"`
	DID      string
	Identity model.Identity
	Create   bool
	FromFeed bool // it comes from the change feed
}

// Placement says where a sealed extent's copies belong.
type Placement struct {
	Extent model.ExtentID
	Stores []model.NodeID
}

// Assignment gives a host to a node.
type Assignment struct {
	_    struct{} `cbor:",toarray"`
	Host model.HostID
	Node model.NodeID
}

// RemoveNode drops a member. Unless ForGood is set, it may join again.
type RemoveNode struct {
	ID      model.NodeID
	ForGood bool
}

// Tick advances log time, trims the log through a seq, and expires extents.
type Tick struct {
	Elapsed   time.Duration
	Retention time.Duration
	Trim      model.Seq
	// TrimMicros is just above the time of the last op that is trimmed. It is 0 in Version1.
	TrimMicros int64 `cbor:",omitempty"`
	// LetGo names extents that only parked commits need, and whose room is wanted. It needs Version3.
	LetGo []model.ExtentID `cbor:",omitempty"`
	// SealIdle seals the extents that their writers cannot go on with. It needs Version3.
	SealIdle bool `cbor:",omitempty"`
}

// Chunk is a run of order records that a leader before Version3 moved to the stores. Sealing one
// closes the extents that were opened for it, which is all that the zero value does.
type Chunk struct {
	Last      model.Seq
	Time      time.Duration // of its last record
	EndMicros int64         `cbor:",omitempty"` // just above the time of its last op; 0 in Version1
	Location  model.Location
}

func (m *Machine) execute(c *Command) (r Result) {
	m.at = c.At
	switch {
	case c.Batch != nil:
		r.Receipt, r.Err = m.applyBatch(c.Batch)
	case c.BeginSession != nil:
		r.Session, r.Err = m.beginSession(*c.BeginSession)
	case c.OpenExtent != nil:
		r.Extent, r.Err = m.openExtent(c.OpenExtent)
	case c.Identities != nil:
		m.installIdentities(c.Identities)
	case c.Suspect != nil:
		m.suspect(c.Suspect)
	case c.Conclude != nil:
		r.Account, r.More = m.conclude(c.Conclude)
	case c.Compared != nil:
		m.noteCompared(c.Compared)
	case c.Listing != nil:
		m.noteListed(c.Listing)
	case c.Copies != nil:
		m.noteCopies(c.Copies)
	case c.Place != nil:
		m.place(c.Place)
	case c.Assign != nil:
		m.assign(c.Assign)
	case c.SetNodes != nil:
		m.setNodes(c.SetNodes)
	case c.RemoveNode != nil:
		m.removeNode(c.RemoveNode)
	case c.Disband:
		m.disband()
	case c.Tick != nil:
		m.tick(c.Tick)
		m.trimJumps()
	case c.SealOrder != nil:
		r.Err = m.sealOrder(c.SealOrder)
	case c.FirstSeq != 0:
		m.jump(c.FirstSeq)
	case c.Upgrade != 0:
		m.upgrade(c.Upgrade, c.Jumps, c.Gaps)
	case c.Segment != nil:
		r.Segment, r.Err = m.changeSegment(c.Segment)
	case c.Redact != nil:
		m.redact(*c.Redact)
	case c.Erased != 0:
		m.totals.Redactions.Erased = max(m.totals.Redactions.Erased, c.Erased)
	case c.Formed:
		m.totals.Formed = true
	case c.Crawl != nil:
		r.Added, r.Err = m.crawl(c.Crawl)
	case c.Import != nil:
		r.Added = m.importSettings(c.Import)
	case c.TakeDown != nil:
		r.Added = m.takeDownWithHost(c.TakeDown)
	case c.Hosts != nil:
		m.changeHosts(c.Hosts)
	case c.Moderate != nil:
		r.Err = m.moderate(c.Moderate)
	}
	return r
}

// appendDIDs adds the accounts that the command will read, so that they can be fetched ahead.
func (c *Command) appendDIDs(dids []string) []string {
	switch {
	case c.Batch != nil:
		for i := range c.Batch.Claims {
			dids = append(dids, c.Batch.Claims[i].DID)
		}
	case c.Identities != nil:
		for i := range c.Identities.Changes {
			dids = append(dids, c.Identities.Changes[i].DID)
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
