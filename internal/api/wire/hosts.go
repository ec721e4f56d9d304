package wire

import "time"

// Host is all that the relay knows of a host.
type Host struct {
	Hostname string    `json:"hostname"`
	Status   string    `json:"status"`
	Added    time.Time `json:"added"`
	Node     string    `json:"node,omitempty"` // the cluster address of its reader
	Seq      int64     `json:"seq"`
	Accounts int64     `json:"accounts"`
	Marked   int64     `json:"marked"`
	Held     int64     `json:"held"`   // accounts over the limit
	Stored   int64     `json:"stored"` // about how many bytes its events take

	// StrangerUnder is the domain whose limits it shares, if no operator has added it.
	StrangerUnder string  `json:"strangerUnder,omitempty"`
	AccountLimit  int64   `json:"accountLimit,omitempty"`
	RateLimit     float64 `json:"rateLimit,omitempty"`

	Behind      bool      `json:"behind,omitempty"`
	LastEvent   time.Time `json:"lastEvent,omitzero"`
	Problem     string    `json:"problem,omitempty"` // why it is offline or throttled
	NextDial    time.Time `json:"nextDial,omitzero"`
	LastRefusal Refusal   `json:"lastRefusal,omitzero"`
}

// Refusal tells why an event was not relayed.
type Refusal struct {
	At     time.Time `json:"at"`
	DID    string    `json:"did,omitempty"`
	Reason string    `json:"reason"`
}

// Hosts is a page of hosts.
type Hosts struct {
	Hosts  []Host `json:"hosts"`
	Cursor string `json:"cursor,omitempty"`
}

// MaxImport is the most items in one Import.
const MaxImport = 1000

// Import holds what another relay knew. Hostnames is short for Hosts with nothing but a name.
type Import struct {
	Hostnames     []string       `json:"hostnames,omitempty"`
	Hosts         []ImportedHost `json:"hosts,omitempty"`
	BannedDomains []string       `json:"bannedDomains,omitempty"`
	Takedowns     []string       `json:"takedowns,omitempty"`
	// DownWith names, for some of Takedowns, the hosts with which they went down.
	DownWith map[string][]string `json:"downWith,omitempty"`
}

// ImportedHost is read from after Cursor or, without one, from its newest event.
type ImportedHost struct {
	Hostname     string  `json:"hostname"`
	Banned       bool    `json:"banned,omitempty"`
	TakenDown    bool    `json:"takenDown,omitempty"`
	Cursor       int64   `json:"cursor,omitempty"`
	AccountLimit int64   `json:"accountLimit,omitempty"`
	RateLimit    float64 `json:"rateLimit,omitempty"`
}

// Imported tells what became of an Import.
type Imported struct {
	Saving
	Added   int      `json:"added"`
	Skipped int      `json:"skipped"` // known already, or banned
	Invalid []string `json:"invalid"` // the reason for each name that was refused
}

// Limits is a rule for a host, for *.DOMAIN, or for * as the default. Nil leaves a limit as it is, and 0 lifts it.
type Limits struct {
	Host      string   `json:"host"`
	Accounts  *int64   `json:"repo_limit,omitempty"`
	PerSecond *float64 `json:"per_second,omitempty"`
	// Clear removes the rule, so that wider ones apply.
	Clear bool `json:"clear,omitempty"`
}

// Takedowns is a page of accounts that are taken down.
type Takedowns struct {
	DIDs     []string            `json:"dids"`
	DownWith map[string][]string `json:"downWith,omitempty"` // as in Import
	Cursor   string              `json:"cursor,omitempty"`
}

// DomainBans lists the banned domains.
type DomainBans struct {
	Domains []string `json:"banned_domains"`
}

// Crawling tells whether anyone may add a host.
type Crawling struct {
	Enabled bool `json:"enabled"`
}

// Explanation tells, in words, why an account or host is or is not coming through.
type Explanation struct {
	Subject string `json:"subject"`
	// Flowing is whether a valid new event would be relayed now, and Delayed whether it would be after a wait.
	Flowing bool   `json:"flowing"`
	Delayed bool   `json:"delayed,omitempty"`
	State   string `json:"state"`
	Next    string `json:"next"`
	Facts   []Fact `json:"facts"`
}

// Fact is one labelled line of an Explanation.
type Fact struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Nobody, as a limit of accounts, holds every new one.
const Nobody = -1
