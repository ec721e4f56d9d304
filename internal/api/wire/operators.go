package wire

import "time"

// Operator is a token, without its secret.
type Operator struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Expires time.Time `json:"expires,omitzero"`
}

// MaxReason is the longest reason for a change, in bytes.
const MaxReason = 1000

// Act is one change that an operator made.
type Act struct {
	At      time.Time         `json:"at"`
	Actor   string            `json:"actor"`
	From    string            `json:"from"`
	Request string            `json:"request"`
	Subject string            `json:"subject"`
	Details map[string]string `json:"details,omitempty"`
	Reason  string            `json:"reason,omitempty"`
}

// Audit is a page of acts, newest first. A page of a search can be empty, and still have a cursor.
type Audit struct {
	Acts   []Act  `json:"acts"`
	Cursor string `json:"cursor,omitempty"`
	Caveat string `json:"caveat,omitempty"`
}
