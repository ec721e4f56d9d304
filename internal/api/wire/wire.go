// Package wire defines what the admin API and its clients exchange. It does no I/O.
package wire

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
)

// The names of errors that clients act on.
const (
	// Unavailable means that the cluster has no leader. The request may be repeated.
	Unavailable     = "Unavailable"
	Unauthenticated = "AuthenticationRequired"
	// NoEndFound means that a host did not show where its backlog ends, so nothing was changed.
	NoEndFound = "NoEndFound"
)

// Error is the body of every answer that is not a success.
type Error struct {
	Status  int    `json:"-"`
	Name    string `json:"error"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Done is the answer to a change. The reference relay spells true as a string.
type Done struct {
	Saving
	Success string `json:"success"`
	// Caveat says why the change may not have the effect that was meant, or why nothing had to be done.
	Caveat string `json:"caveat,omitempty"`
	// NotInForce says that the ban or takedown that was to be lifted did not exist.
	NotInForce bool `json:"notInForce,omitempty"`
	// DroppedThrough is the host's seq up to which a backlog was dropped, if one was.
	DroppedThrough *int64 `json:"droppedThrough,omitempty"`
}

// List describes each item. It is never nil, so that JSON has a list even if there are none.
func List[T, D any](items []T, describe func(T) D) []D {
	list := make([]D, len(items))
	for i, item := range items {
		list[i] = describe(item)
	}
	return list
}

// HealthOK is the status of a node that serves with no warning.
const HealthOK = "ok"

// Health is the answer of /xrpc/_health.
type Health struct {
	Status  string `json:"status"`
	Version string `json:"version"`
	Message string `json:"message,omitempty"`
}

// NoHostsYet is the one caveat that leaves the status "ok": whoever sets a relay up waits for that before adding hosts.
const NoHostsYet = "no host is connected, since the relay has none to read yet"

// Serving is the health of a node that can serve, perhaps with a caveat.
func Serving(caveat string) Health {
	if caveat == "" || caveat == NoHostsYet {
		return Health{Status: HealthOK, Message: caveat}
	}
	return Health{Status: "warning", Message: caveat}
}

// ClusterToken derives the bearer token for /admin/cluster from the cluster
// secret. It is stretched, so whoever sees it cannot cheaply guess the secret.
func ClusterToken(secret string) string {
	token, err := pbkdf2.Key(sha256.New, secret, []byte("driftwood cluster commands v1"), 100_000, sha256.Size)
	if err != nil {
		panic(err) // only for a bad key length
	}
	return hex.EncodeToString(token)
}
