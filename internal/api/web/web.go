// Package web holds what every HTTP handler shares: JSON in and out, errors,
// calls to the leader, and limits.
package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/hostname"
	"driftwood.example/driftwood/internal/rpc"
)

const (
	maxBody = 1 << 20
	// slowClient is how long a client may take to send a request or to take an answer.
	slowClient = 30 * time.Second
	// leaderWait outlasts an election.
	leaderWait = 3 * time.Second
)

// Handler answers with JSON. An answer of nil is an empty 200, and one that is an http.Handler writes itself.
type Handler func(*http.Request) (any, error)

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(slowClient))
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxBody)
	answer, err := h(r)
	if other, ok := answer.(http.Handler); ok && err == nil {
		other.ServeHTTP(w, r)
	} else if err != nil {
		Fail(w, err)
	} else if answer != nil {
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

// Body reads a JSON request.
func Body[T any](r *http.Request) (body T, err error) {
	err = json.NewDecoder(r.Body).Decode(&body)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return body, Errorf(http.StatusRequestEntityTooLarge, "PayloadTooLarge", "a request may have %d bytes", maxBody)
	} else if err != nil {
		return body, Invalid("the body must be a JSON object with the route's fields: %.200s", err)
	}
	return body, nil
}

// Number reads an optional query parameter that lies between low and high.
func Number(r *http.Request, name string, preset, low, high int) (int, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return preset, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < low || n > high {
		return 0, Invalid("%s must be a whole number from %d to %d", name, low, high)
	}
	return n, nil
}

// DID checks a DID's syntax.
func DID(text string) (string, error) {
	did, err := syntax.ParseDID(strings.TrimSpace(text))
	if err != nil {
		return "", Invalid("%.80q is not a DID, which starts with did:plc: or did:web:", text)
	}
	return did.String(), nil
}

// Host normalises a host's name.
func Host(text string, allowPrivate bool) (string, error) {
	host, err := hostname.Normalize(text, allowPrivate)
	if err != nil {
		return "", Invalid("%s", err)
	}
	return host, nil
}
