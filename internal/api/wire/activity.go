package wire

import "time"

// Gathered is a list that every node adds to. Total counts the items before any limit.
type Gathered[T any] struct {
	Items  []T      `json:"items"`
	Total  int      `json:"total"`
	Silent []string `json:"silent"` // nodes that did not answer, and whose items are missing
}

// Consumer is a reader of the feed, or a request that is being answered. The first five fields are the reference relay's.
type Consumer struct {
	ID          uint64    `json:"id"` // unique within its node
	Address     string    `json:"remote_addr"`
	UserAgent   string    `json:"user_agent"`
	Events      int64     `json:"events_consumed"`
	ConnectedAt time.Time `json:"connected_at"`

	Node       string  `json:"node"`
	Key        string  `json:"key,omitempty"` // its name
	Shard      string  `json:"shard,omitempty"`
	Cursor     int64   `json:"cursor"`
	Bytes      int64   `json:"bytes"`
	LagEvents  int64   `json:"lag_events"`
	LagSeconds float64 `json:"lag_seconds"`

	// Form is "frames" or "records", and then any compression, as in "records+deflate". A request has "backfill", "query", "follow" or "static".
	Form              string `json:"form,omitempty"`
	WantedDIDs        int    `json:"wanted_dids,omitempty"`
	WantedCollections int    `json:"wanted_collections,omitempty"`
	WantedSubjects    int    `json:"wanted_subjects,omitempty"`
	// Problem says why it is refused, or what holds it back.
	Problem string `json:"problem,omitempty"`
	// Refused is set for one that is not connected, but keeps coming back with a cursor that is refused.
	Refused bool `json:"refused,omitempty"`
}

// Repair is the check or resync of one account.
type Repair struct {
	DID       string    `json:"did"`
	Host      string    `json:"host"`
	Stage     string    `json:"stage"`
	Fetched   int64     `json:"fetched"`
	Attempts  int       `json:"attempts"`
	LastError string    `json:"lastError,omitempty"`
	NextTry   time.Time `json:"nextTry,omitzero"`
}

// Activity is the recent past of the whole cluster.
type Activity struct {
	StepSeconds int64            `json:"stepSeconds"`
	Points      []Point          `json:"points"`
	Refusals    map[string]int64 `json:"refusals"` // by reason
	Silent      []string         `json:"silent"`
	// CountedSince is set, in Unix seconds, if a node has started within the period, and so has forgotten its earlier refusals.
	CountedSince int64 `json:"countedSince,omitempty"`
}

// Point describes the step that ends at Time, in Unix seconds.
type Point struct {
	Time int64   `json:"time"`
	Rate float64 `json:"rate"` // events sequenced each second
	// P50 and P99 are seconds from reading an event to its seq; left out if there was no event.
	P50 float64 `json:"p50,omitempty"`
	P99 float64 `json:"p99,omitempty"`
}
