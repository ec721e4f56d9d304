package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// AskMismatches asks an ingest node which commits it holds back now, because their accounts' identities speak against them.
var AskMismatches = rpc.Method[MismatchQuery, Mismatches]{Name: "ingest.Doubts", Lane: rpc.Bulk}

// UnreadForeign gives an account's Mismatches at the hosts that have no reader to ask, as after a ban.
var UnreadForeign = rpc.Method[string, Mismatches]{Name: "sequencer.UnreadStrays", Lane: rpc.Bulk}

// MismatchQuery names an account, whichever hosts speak for it, or else a host.
type MismatchQuery struct {
	DID  string
	Host model.HostID
	// Foreign asks for a host's commits of other hosts' accounts, in place of those of its own.
	Foreign bool `cbor:"Strays,omitempty"`
}

// Mismatches counts the accounts that have such a commit, and gives the one with the highest rev.
type Mismatches struct {
	Accounts int64
	Newest   model.Refusal
	From     string // the host that sent it
}

// Add counts more of them.
func (d *Mismatches) Add(more Mismatches) {
	d.Accounts += more.Accounts
	if more.Newest.Rev > d.Newest.Rev {
		d.Newest, d.From = more.Newest, more.From
	}
}
