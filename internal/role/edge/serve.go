package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

const (
	maxUserAgent   = 200
	upgradeTimeout = 10 * time.Second
	// farewell is how long a consumer has to read its error and close.
	farewell = time.Minute
	// evictionGrace is how long it has once the edge stops serving.
	evictionGrace = 500 * time.Millisecond
)

// streamError is an error that the protocol tells the consumer by name.
type streamError struct{ name, message string }

func (e *streamError) Error() string { return e.name + ": " + e.message }

func tooSlow(format string, args ...any) error {
	return &streamError{"ConsumerTooSlow", fmt.Sprintf(format, args...)}
}

// errUnreadable wraps a failure to read the log, which another node may not have.
var errUnreadable = errors.New("this node cannot read the log")

// ServeHTTP serves com.atproto.sync.subscribeRepos, and returns when the stream ends.
func (e *Edge) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if refused := e.serve(w, r); refused != nil {
		e.metrics.refusals.WithLabelValues(refused.name).Inc()
		refused.write(w)
	}
}

func (e *Edge) serve(w http.ResponseWriter, r *http.Request) *refusal {
	sub, refused := parseRequest(r)
	if refused != nil {
		return refused
	}
	shift, err := e.enter()
	if err != nil {
		return unavailable(err)
	}
	defer e.serving.Done()
	agent := r.UserAgent()
	c := &consumer{
		edge: e, subscription: sub, since: time.Now(), address: ClientAddress(r, e.config.TrustedProxies),
		userAgent: strings.ToValidUTF8(agent[:min(len(agent), maxUserAgent)], ""),
	}
	if refused := e.roster.admit(c); refused != nil {
		return refused
	}
	defer e.roster.remove(c)
	// This comes before the upgrade, so that a consumer with no cursor gets every
	// event that is sequenced after it has connected.
	bounds, err := e.confirmer.confirm(shift)
	if err != nil {
		e.config.Log.Debug("the log's bounds were not confirmed", "error", err)
		return unavailable(errNoLeader)
	}
	conn, buffered, _, err := ws.HTTPUpgrader{Timeout: upgradeTimeout, Header: w.Header()}.Upgrade(r, w)
	if conn != nil {
		defer conn.Close()
	}
	if err == nil { // otherwise the upgrader has answered
		c.socket = socket.New(conn, buffered.Reader)
		c.attend(shift, *bounds)
	}
	return nil
}

// attend runs the connection from the upgrade to its end.
func (c *consumer) attend(shift context.Context, bounds control.Bounds) {
	ctx, end := context.WithCancelCause(shift)
	defer end(nil)
	c.end = end
	defer context.AfterFunc(shift, func() { time.AfterFunc(evictionGrace, c.socket.Abort) })()
	listening, stopListening := context.WithCancel(context.Background())
	peerGone := make(chan struct{})
	go func() {
		defer close(peerGone)
		_ = c.socket.Listen(listening) // whatever the cause, the peer has gone
		end(nil)
		c.socket.Abort()
	}()

	err := c.stream(ctx, bounds)
	reason := c.dismiss(ctx, shift, err)
	c.edge.metrics.disconnects.WithLabelValues(reason).Inc()
	c.edge.config.Log.Debug("a consumer left", "address", c.address, "cursor", c.position.Load(), "reason", reason, "error", err)
	select {
	case <-peerGone:
	case <-time.After(farewell):
	}
	stopListening()
	c.socket.Abort()
	<-peerGone
}

// dismiss tells the consumer why its stream ended, if it can still be told, and
// returns the reason. The code is never 1000, which stops common clients for good.
func (c *consumer) dismiss(stream, shift context.Context, cause error) (reason string) {
	var named *streamError
	switch {
	case errors.As(cause, &named):
		_ = c.socket.Send(ws.NewBinaryFrame(event.ErrorFrame(named.name, named.message)))
		_ = c.socket.SendClose(ws.StatusPolicyViolation, named.name)
		return named.name
	case shift.Err() != nil:
		_ = c.socket.SendClose(ws.StatusGoingAway, context.Cause(shift).Error())
		return "GoingAway"
	case errors.Is(context.Cause(stream), errCrowded):
		_ = c.socket.SendClose(ws.StatusGoingAway, errCrowded.Error())
		return "Crowded"
	case errors.Is(cause, errUnreadable):
		c.edge.config.Log.Warn("a consumer was closed", "cursor", c.position.Load(), "error", cause)
		_ = c.socket.SendClose(ws.StatusInternalServerError, errUnreadable.Error())
		return "Unreadable"
	}
	c.socket.Abort()
	return "Left"
}
