package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls about what consumers have used.
var (
	ReportUsage = rpc.Method[UsageReport, UsageReply]{Name: "sequencer.ReportUsage", Lane: rpc.Bulk}
	// GetUsage gives a day's, for each key and for model.Anonymous.
	GetUsage = rpc.Method[model.Day, map[string]model.Usage]{Name: "sequencer.GetUsage", Lane: rpc.Bulk}
)

// UsageReport is a node's. It names each payer by a key's name, or by a range of addresses.
type UsageReport struct {
	Node    model.NodeID
	Process uint64
	// Sheets rise by one. The node keeps each until it is saved, and still has those from Oldest on.
	Sheets []UsageSheet
	Oldest uint64
	// Asked are the payers whose PayerUsage it wants. If it is Whole, no other has a connection that counts.
	Asked []Connections
	Whole bool
	// Last asks for a save, since the node is stopping.
	Last bool
}

// UsageSheet is what has been used since the sheet before.
type UsageSheet struct {
	Number uint64
	Lines  []UsageLine
}

// UsageLine is one payer's.
type UsageLine struct {
	_     struct{} `cbor:",toarray"`
	Payer string
	Usage model.Usage
}

// Connections counts a payer's at one node.
type Connections struct {
	_     struct{} `cbor:",toarray"`
	Payer string
	Count int64
}

// UsageReply has a PayerUsage for each that was asked.
type UsageReply struct {
	// Taken and Saved are numbers of the node's sheets.
	Taken, Saved uint64
	Day          model.Day
	Payers       []PayerUsage `cbor:"Standings"`
	// Anonymous is that of all addresses together.
	Anonymous model.Usage
}

// PayerUsage is what a payer has used today, and how many connections it has at other nodes. Those Ahead are at nodes with lower ids.
type PayerUsage struct {
	_                struct{} `cbor:",toarray"`
	Usage            model.Usage
	Elsewhere, Ahead int64
}
