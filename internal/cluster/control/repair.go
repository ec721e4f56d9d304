package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that repair accounts.
var (
	// FirstParked returns the parked commit of a DID at which a #sync loses the least.
	FirstParked = rpc.Method[string, ParkedCommit]{Name: "sequencer.FirstParked"}
	// NoteListed stores what a host lists for those of the accounts that are on it, and have no head.
	NoteListed = rpc.Method[Listing, None]{Name: "sequencer.NoteListed", Lane: rpc.Bulk}
)

// ParkedCommit says where a parked commit is stored. Its Head is zero if there is none.
type ParkedCommit struct {
	Head     model.Head
	Location model.Location
	Index    uint32 // of the event in its payload
	Stores   []model.NodeID
}

// Listing is part of a host's list of repositories.
type Listing struct {
	Host     model.HostID
	Accounts []ListedAccount
}

// ListedAccount has a zero Listed for an account that the host no longer lists.
type ListedAccount struct {
	_      struct{} `cbor:",toarray"`
	DID    string
	Listed model.Listed
}
