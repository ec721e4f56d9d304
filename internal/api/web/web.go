// Package web holds what every HTTP handler shares: JSON in and out, errors,
// calls to the leader, and limits.
package web

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/wait"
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
	Gate           *access.Gate
	Outbound       *outbound.Client
	AllowPrivate   bool
	TrustedProxies []netip.Prefix
}

// Call is one request. It keeps its first error, which becomes the answer. From then on its
// steps ask the leader nothing and give zero values, so a route checks OK only before another effect.
type Call struct {
	*http.Request
	Backend
	// Act, once an operator's route has set it, goes with each call to the leader.
	Act *model.Act
	err error
}

// Handle serves a route in JSON. An answer of nil is an empty 200, an error fails the call, and an http.Handler writes itself.
func (b Backend) Handle(route func(*Call) any) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(slowClient))
		}
		r.Body = http.MaxBytesReader(w, r.Body, maxBody)
		c := &Call{Request: r, Backend: b}
		answer := route(c)
		if err, failed := answer.(error); failed {
			c.Check(err)
		}
		switch other, writesItself := answer.(http.Handler); {
		case c.err != nil:
			Fail(w, c.err)
		case writesItself:
			other.ServeHTTP(w, r)
		case answer != nil:
			Send(w, http.StatusOK, answer)
		}
	}
}

// OK reports that no step has failed.
func (c *Call) OK() bool { return c.err == nil }

// Check fails the call if err is not nil.
func (c *Call) Check(err error) { c.err = cmp.Or(c.err, err) }

// Require fails the call for bad input unless a condition holds.
func (c *Call) Require(holds bool, format string, args ...any) {
	if !holds {
		c.Check(Invalid(format, args...))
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

// ErrNoLeader is the answer while there is none.
var ErrNoLeader = Errorf(http.StatusServiceUnavailable, wire.Unavailable, "no answer from the cluster's leader: /xrpc/_health says why")

// AwaitLeader reports whether there is one, within the time that Ask would wait.
func (c *Call) AwaitLeader() bool {
	ctx, cancel := context.WithTimeout(c.Context(), leaderWait)
	defer cancel()
	for {
		if _, led := c.Control.LastReply(); led || !wait.Sleep(ctx, 20*time.Millisecond) {
			return led
		}
	}
}

// Ask calls the leader, and gives up with a 503 if there is none. The answer is never nil.
func Ask[Q, A any](c *Call, method rpc.Method[Q, A], request Q) *A {
	return AskWithin(c, leaderWait, method, request)
}

// AskWithin is Ask for a call that takes long.
func AskWithin[Q, A any](c *Call, patience time.Duration, method rpc.Method[Q, A], request Q) *A {
	if !c.OK() {
		return new(A)
	}
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	reply, err := callLeader(ctx, c, method, request)
	if err != nil && ctx.Err() != nil {
		err = ErrNoLeader
	}
	c.err = err
	return cmp.Or(reply, new(A))
}

func callLeader[Q, A any](ctx context.Context, c *Call, method rpc.Method[Q, A], request Q) (*A, error) {
	if c.Act != nil {
		return control.Call(ctx, c.Control, control.AsAct(method), &control.Acted[Q]{Act: *c.Act, Request: request})
	}
	return control.Call(ctx, c.Control, method, &request)
}
