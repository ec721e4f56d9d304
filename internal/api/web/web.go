// Package web holds what every HTTP handler shares: JSON in and out, errors,
// calls to the leader, and limits.
package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	maxBody = 1 << 20
	// slowClient is how long a client may take to send a request or to take an answer.
	slowClient = 30 * time.Second
	// leaderWait outlasts an election.
	leaderWait = 3 * time.Second
)

// Backend is what every part of the API works with.
type Backend struct {
	Control        *control.Client
	Outbound       *outbound.Client
	AllowPrivate   bool
	TrustedProxies []netip.Prefix
}

// Handler answers with JSON. An answer of nil is an empty 200, and one that is an http.Handler writes itself.
type Handler func(*http.Request) (any, error)

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(slowClient))
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxBody)
	answer, err := h(r)
	switch other, writesItself := answer.(http.Handler); {
	case err != nil:
		Fail(w, err)
	case writesItself:
		other.ServeHTTP(w, r)
	case answer != nil:
		Send(w, http.StatusOK, answer)
	}
}

// Send writes a JSON answer.
func Send(w http.ResponseWriter, status int, answer any) {
	// A writer that has no deadlines, or a client that has gone, leaves nothing to do.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(slowClient))
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(answer)
}

// Fail writes an error answer.
func Fail(w http.ResponseWriter, err error) {
	answer := classify(err)
	if answer.Status == http.StatusTooManyRequests || answer.Status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	Send(w, answer.Status, answer)
}

func classify(err error) *wire.Error {
	if known, ok := errors.AsType[*wire.Error](err); ok {
		return known
	}
	answer := &wire.Error{Status: http.StatusInternalServerError, Name: "InternalServerError", Message: err.Error()}
	switch {
	case errors.Is(err, control.ErrHostBanned):
		answer.Status, answer.Name = http.StatusBadRequest, "HostBanned"
	case errors.Is(err, control.ErrCrawlClosed):
		answer.Status, answer.Name = http.StatusForbidden, "Forbidden"
	case errors.Is(err, control.ErrNotFound):
		answer.Status, answer.Name = http.StatusNotFound, "NotFound"
	case errors.Is(err, control.ErrUnsafe):
		answer.Status, answer.Name = http.StatusConflict, "Unsafe"
	}
	return answer
}

// Errorf makes an error that is answered as it stands.
func Errorf(status int, name, format string, args ...any) error {
	return &wire.Error{Status: status, Name: name, Message: fmt.Sprintf(format, args...)}
}

// Invalid reports bad input.
func Invalid(format string, args ...any) error {
	return Errorf(http.StatusBadRequest, "InvalidRequest", format, args...)
}

// TooMany reports a limit that was reached.
func TooMany(what string) error {
	return Errorf(http.StatusTooManyRequests, "RateLimitExceeded", "too many %s: try again later", what)
}

// Ask calls the leader, and gives up with a 503 if there is none.
func Ask[Q, A any](ctx context.Context, c *control.Client, method rpc.Method[Q, A], request Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	reply, err := control.Call(ctx, c, method, &request)
	if err != nil && ctx.Err() != nil {
		err = Errorf(http.StatusServiceUnavailable, wire.Unavailable, "no answer from the cluster's leader: /xrpc/_health says why")
	}
	return reply, err
}
