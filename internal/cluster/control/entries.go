package control

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that send repository entries.
var (
	// Debts says where a node has records to send, and how some accounts stand.
	Debts = rpc.Method[DebtsRequest, DebtsReply]{Name: "sequencer.Debts", Lane: rpc.Bulk}
	// Debtors pages through a host's accounts whose records are owed, by DID.
	Debtors = rpc.Method[AccountsOfHost, []Debtor]{Name: "sequencer.Debtors", Lane: rpc.Bulk}
)

// DebtsRequest may leave out either part.
type DebtsRequest struct {
	Node model.NodeID
	DIDs []string
	// Sending is set if the node has lately sent a piece.
	Sending bool
}

// DebtsReply has those of the node's hosts that have debtors, and the accounts in the order asked.
type DebtsReply struct {
	Hosts   []model.HostID
	Debtors []Debtor
	// Redactions is how many had been made before the accounts were read.
	Redactions uint64
	// Others is how many other nodes are sending.
	Others int
}

// Debtor is what it takes to fetch an account's records.
type Debtor struct {
	DID string
	model.Debtor
	Identity model.Identity
	// Rewound says that its host has gone back, and Unsettled that it has shown a commit which the feed lacks.
	Rewound, Unsettled bool `cbor:",omitempty"`
	// Ahead is the highest rev of such a commit, from any of its hosts.
	Ahead tid.TID `cbor:",omitempty"`
	// Tracked says that the relay would know of one. Otherwise only the host can say that there is none. Both need Version9.
	Tracked bool `cbor:",omitempty"`
	// Copied is the head of the export that its records came from, if the feed has another head, or none.
	Copied model.Head `cbor:",omitzero"`
	// Exported is that head even if it is not owed, or its host has since listed a later one. It needs Version9.
	Exported model.Head `cbor:",omitzero"`
	// Kept says that the relay keeps records.
	Kept bool `cbor:",omitempty"`
	// Unproved says that they are hidden, since the tree may have changed unseen.
	Unproved bool `cbor:",omitempty"`
	// Spared says that the older ones are, since it may have written in what the kept files have lost.
	Spared bool `cbor:",omitempty"`
	// Unkept says that some were left out at the budget, whether or not they are owed.
	Unkept bool `cbor:",omitempty"`
}
