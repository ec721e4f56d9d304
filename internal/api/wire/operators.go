package wire

import "time"

// Operator is the holder of a token, or of the password.
type Operator struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Expires time.Time `json:"expires,omitzero"`
}

// NewToken asks for one that lasts for some seconds, or with 0 for ever.
type NewToken struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Seconds int64  `json:"seconds"`
}

// MaxTokenSeconds is a hundred years.
const MaxTokenSeconds = 100 * 366 * 24 * 60 * 60

// AddedToken is the only answer that has a token's secret.
type AddedToken struct {
	Operator
	Token string `json:"token"`
	Saving
}

// Token is a row of their list.
type Token struct {
	Operator
	Added time.Time `json:"added"`
	State string    `json:"state"` // valid, expired or revoked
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
}
