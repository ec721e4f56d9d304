package wire

import (
	"net/netip"
	"time"
)

// Leaders are the hosts that sent the most in the last Seconds.
type Leaders struct {
	Seconds     float64 `json:"seconds"`
	NewAccounts Ranking `json:"newAccounts"`
	Events      Ranking `json:"events"`
	Bytes       Ranking `json:"bytes"`
}

// Ranking has up to ten hosts, largest first. Total is of all hosts.
type Ranking struct {
	Hosts []Leader `json:"hosts"`
	Total int64    `json:"total"`
}

// Leader is a host and its count.
type Leader struct {
	Host  string `json:"host"`
	Count int64  `json:"count"`
}

// AccountsChange names a host and the Cursor of the last answer or, for a redaction, one account.
type AccountsChange struct {
	DID    string `json:"did,omitempty"`
	Host   string `json:"host,omitempty"`
	Cursor string `json:"cursor,omitempty"`
}

// AccountsChanged has a Cursor if the host has more. Redacted bytes are gone once Window.Erased reaches Redaction.
type AccountsChanged struct {
	Saving
	Redaction uint64 `json:"redaction"`
	Accounts  int    `json:"accounts"`
	Cursor    string `json:"cursor,omitempty"`
	// As in Done. The first page of a restore may have DroppedThrough, and the last a Caveat.
	DroppedThrough *int64 `json:"droppedThrough,omitempty"`
	Caveat         string `json:"caveat,omitempty"`
}

// ConsumerChange names consumers by an address or a range. Node and ID narrow a disconnection to one.
type ConsumerChange struct {
	Address string `json:"address"`
	Node    string `json:"node,omitempty"`
	ID      uint64 `json:"id,omitempty"`
}

// Disconnected counts the consumers that were closed.
type Disconnected struct {
	Consumers int      `json:"consumers"`
	Silent    []string `json:"silent"`
}

// ConsumerBans lists the banned addresses and ranges.
type ConsumerBans struct {
	Addresses []netip.Prefix `json:"addresses"`
}

// Consumers is the consumers that match a search. Connected and Behind count all, whether they match or not.
type Consumers struct {
	Gathered[Consumer]
	Connected int `json:"connected"`
	Behind    int `json:"behind"`
}

// BehindAfter is the lag, in seconds, from which a consumer counts as behind.
const BehindAfter = 1

// Redactions is a page of redactions, oldest first.
type Redactions struct {
	Redactions []Redaction `json:"redactions"`
	Cursor     string      `json:"cursor,omitempty"`
}

// Redaction is of one account, or of a page of a host's.
type Redaction struct {
	Number   uint64    `json:"number"`
	At       time.Time `json:"at"`
	Subject  string    `json:"subject"`
	Accounts int       `json:"accounts"`
}

// Reach is what one node can tell of the cluster without a leader.
type Reach struct {
	Nodes  []Node   `json:"nodes"` // as it last knew them
	Silent []string `json:"silent"`
	// LeaderlessSeconds is how long it has not heard from a leader.
	LeaderlessSeconds float64 `json:"leaderlessSeconds"`
}

// Saving is part of the answer to a change that is to outlast a restore.
type Saving struct {
	// Unsaved says why it would not yet, if so.
	Unsaved string `json:"unsaved,omitempty"`
}

// WhyUnsaved lets a client find that in any answer.
func (s Saving) WhyUnsaved() string { return s.Unsaved }
