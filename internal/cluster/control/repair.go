package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that repair accounts.
var (
	// Fetching reports a fetch of an export, before it begins and in every FetchingInterval, and returns whether it is wanted.
	Fetching = rpc.Method[Fetch, bool]{Name: "sequencer.Fetching"}
	// NoteListed stores what a host lists for those of the accounts that are on it, and have no head.
	NoteListed = rpc.Method[Listing, None]{Name: "sequencer.NoteListed", Lane: rpc.Bulk}
)

// FetchingInterval is the time between a fetch's reports.
const FetchingInterval = time.Second

// Fetch is one download of an account's export.
type Fetch struct {
	DID, Host string
	Reader    uint64 // which of the host's readers began it
	Bytes     int64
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

// Dispute names accounts that a host has spoken for although their stored identity names another.
// They do not flow through an outage of the directory. The leader keeps them in memory, so repeat it.
var Dispute = rpc.Method[[]string, DisputeReply]{Name: "sequencer.Dispute", Lane: rpc.Live}

// DisputeReply lists the accounts whose audit logs are still to be read. Until then a stranger's refusal would be believed.
type DisputeReply struct {
	Unaudited []string `cbor:",omitempty"`
	// JustChanged lists those that the change feed has lately amended, so that the other host may be their former one.
	JustChanged []string `cbor:",omitempty"`
}

// FewAccounts is the most for which a call of PackedAccounts waits for the next beat, in place of a round of the log of its own.
const FewAccounts = MaxPage / 16
