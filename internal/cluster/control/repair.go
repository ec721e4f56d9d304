package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that repair accounts.
var (
	// NoteListed stores what a host lists for those of the accounts that are on it, and have no head.
	NoteListed = rpc.Method[Listing, None]{Name: "sequencer.NoteListed", Lane: rpc.Bulk}
)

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
