package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that keep the copies of the rulings.
var (
	// ListRulings returns a page of the state's. It waits a while for one if the caller has them all.
	ListRulings = rpc.Method[RulingsRequest, Rulings]{Name: "sequencer.ListRulings", Lane: rpc.Bulk}
	// OfferRulings applies those that the state lacks. They come in order.
	OfferRulings = rpc.Method[[]model.Ruling, None]{Name: "sequencer.OfferRulings", Lane: rpc.Bulk}
	// KeptRulings is answered by every node, with a page of those that it or its archive has.
	KeptRulings = rpc.Method[KeptRequest, KeptReply]{Name: "node.KeptRulings", Lane: rpc.Bulk}
)

// Calls with which a command saves its rulings.
var (
	// AwaitRulings returns "" once a restore would undo none of them, or else says why it would.
	AwaitRulings = rpc.Method[None, string]{Name: "sequencer.AwaitRulings"}
	// SaveRulings returns once a store and its archive have them.
	SaveRulings = rpc.Method[SaveRequest, SaveReply]{Name: "node.SaveRulings"}
)

// Branches has for each the stamp up to which it is known to have had rulings, or zero.
type Branches = map[uint64]model.RulingStamp

// Calls that concern the rulings of other branches.
var (
	// ArchivedBranches takes the cluster. Every node that can list the archive answers it.
	ArchivedBranches = rpc.Method[uint64, Branches]{Name: "node.ArchivedBranchEnds", Lane: rpc.Bulk}
	// ArchivedOfBranch returns a page of what the archive has of one branch.
	ArchivedOfBranch = rpc.Method[KeptRequest, []model.Ruling]{Name: "node.BranchRulings", Lane: rpc.Bulk}
	// FiledBranches and FiledOfBranch do the same for a node's own file.
	FiledBranches = rpc.Method[uint64, Branches]{Name: "node.FiledBranches", Lane: rpc.Bulk}
	FiledOfBranch = rpc.Method[KeptRequest, []model.Ruling]{Name: "node.FiledOfBranch", Lane: rpc.Bulk}
	// ListQuestions describes those that the state lacks. An elected voter also answers it while it waits for an operator.
	ListQuestions = rpc.Method[None, []Question]{Name: "sequencer.ListQuestions", Lane: rpc.Bulk}
	// AnswerQuestion is answered likewise, and gives ErrNotFound for a name that ListQuestions would not give.
	AnswerQuestion = rpc.Method[Answer, None]{Name: "sequencer.AnswerQuestion", Lane: rpc.Bulk}
)

// Question is whether to apply some rulings of another branch.
type Question struct {
	Name model.BranchEnd
	// Rejected is set once an operator has said no.
	Rejected bool
	// Counts are the subjects of each action. Rulings has the first few of each, in order.
	Counts  map[string]int
	Rulings []RuledSubject
}

// RuledSubject is what a ruling does to one subject.
type RuledSubject struct{ Action, Subject string }

// Answer is an operator's yes or no.
type Answer struct {
	Name   model.BranchEnd
	Accept bool
}

// SaveRequest names the last ruling, and the Branch to which it belongs in the archive.
type SaveRequest struct {
	Last     model.RulingStamp
	Archived bool // the cluster has an archive
	Branch   uint64
}

// SaveReply says that the store has them. It is zero if the store has no archive to put them in.
type SaveReply struct {
	Archived bool
	Problem  string // why not
}

// SaveTime is for how long a store tries.
const SaveTime = 8 * time.Second

// KeptRequest names the cluster, since an address from a backup may now be another's.
type KeptRequest struct {
	Cluster uint64
	Branch  uint64 `cbor:",omitempty"` // which is read beside branch 0
	After   model.RulingStamp
}

// KeptReply has them in order.
type KeptReply struct {
	Rulings []model.Ruling
	// WithArchive says that the node has an archive, and could read it. Unread says that it has one, and could not.
	WithArchive bool
	Unread      bool `cbor:",omitempty"`
	// Failing says that Unread may hide some, which it does not if the bucket has never allowed a listing.
	Failing bool `cbor:",omitempty"`
	// Stores are the cluster's, as the Node that answers last knew them.
	Node   model.NodeID   `cbor:",omitempty"`
	Stores []model.NodeID `cbor:",omitempty"`
}

// RulingsRequest asks for those after a stamp.
type RulingsRequest struct {
	After model.RulingStamp
	// Kept are on the caller's disk.
	Kept model.RulingSet
}

// Rulings is a page, and all that the state had before that was read.
type Rulings struct {
	Page []model.Ruling
	All  model.RulingSet
	// Apart says that these must stay out of branch 0.
	Apart bool `cbor:",omitempty"`
}
