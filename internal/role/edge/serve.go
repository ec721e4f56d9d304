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
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

const (
	maxUserAgent   = 200
	upgradeTimeout = 10 * time.Second
	// farewell is how long a consumer has to read its error and close.
	farewell = time.Minute
	// evictionGrace is how long it has once the edge stops serving.
	evictionGrace = 500 * time.Millisecond
	// demotionGrace is shorter, since on a bad link the close frame waits behind all that is unsent.
	demotionGrace = 150 * time.Millisecond
)

// streamError is an error that the protocol tells the consumer by name.
type streamError struct{ name, message string }

func (e *streamError) Error() string { return e.name + ": " + e.message }

// These errors have close codes of their own.
const invalidMessage, messageTooLarge = "InvalidMessage", "MessageTooLarge"

func (e *streamError) closeCode() ws.StatusCode {
	switch e.name {
	case invalidMessage:
		return ws.StatusInvalidFramePayloadData
	case messageTooLarge:
		return ws.StatusMessageTooBig
	}
	return ws.StatusPolicyViolation
}

func tooSlow(format string, args ...any) error {
	return &streamError{"ConsumerTooSlow", fmt.Sprintf(format, args...)}
}

// errUnreadable wraps a failure to read the log, which another node may not have.
var errUnreadable = errors.New("this node cannot read the log")

// ServeHTTP serves com.atproto.sync.subscribeRepos. The stream goes on after it has returned.
func (e *Edge) ServeHTTP(w http.ResponseWriter, r *http.Request) { e.serve(w, r, render.Form{}) }

// ServeRecords is ServeHTTP for the records feed.
func (e *Edge) ServeRecords(w http.ResponseWriter, r *http.Request) {
	e.serve(w, r, render.Form{Records: true})
}

// ServeRecordsV2 is ServeRecords in the second version of Jetstream's format.
func (e *Edge) ServeRecordsV2(w http.ResponseWriter, r *http.Request) {
	e.serve(w, r, render.Form{Records: true, V2: true})
}

func (e *Edge) serve(w http.ResponseWriter, r *http.Request, form render.Form) {
	asked, refused := parseRequest(r, form)
	if refused == nil {
		refused = e.open(w, r, asked)
	}
	if refused != nil {
		e.metrics.refusals.WithLabelValues(refused.name).Inc()
		refused.write(w)
	}
}

// open admits a consumer and starts its stream. That runs by itself, so that the
// request, whose URL may list 10,000 DIDs, is not kept for as long.
func (e *Edge) open(w http.ResponseWriter, r *http.Request, asked request) *refusal {
	shift, err := e.enter()
	if err != nil {
		return unavailable(err)
	}
	defer e.serving.Done()
	agent := r.UserAgent()
	c := &consumer{
		edge: e, subscription: asked.subscription, since: time.Now(), address: ClientAddress(r, e.config.TrustedProxies),
		userAgent: strings.Clone(strings.ToValidUTF8(agent[:min(len(agent), maxUserAgent)], "")), updated: make(chan struct{}, 1),
	}
	if banned(e.config.Control.View(), c.address) {
		return refusedAsBanned
	}
	c.options.Store(asked.filter)
	if refused := e.roster.admit(c); refused != nil {
		return refused
	}
	// This comes before the upgrade, so that a consumer with no cursor gets every
	// event that is sequenced after it has connected.
	bounds, err := e.confirmer.confirm(shift)
	if err != nil {
		e.roster.remove(c)
		e.config.Log.Debug("the log's bounds were not confirmed", "error", err)
		return unavailable(errNoLeader)
	}
	if refused := c.tryCursor(r.Context(), *bounds); refused != nil || !c.upgrade(w, r) {
		e.roster.remove(c)
		return refused
	}
	e.serving.Go(func() {
		defer e.roster.remove(c)
		c.attend(shift, *bounds)
	})
	return nil
}

// upgrade reports whether the consumer has a socket. If not, the request has been answered.
func (c *consumer) upgrade(w http.ResponseWriter, r *http.Request) bool {
	if c.deflate != declineDeflate {
		c.form.Compression = negotiateDeflate(r.Header, w.Header())
	}
	speaks := func(protocol string) bool { return c.form.V2 && protocol == jetstream.Subprotocol }
	conn, buffered, _, err := ws.HTTPUpgrader{Timeout: upgradeTimeout, Header: w.Header(), Protocol: speaks}.Upgrade(r, w)
	if err == nil {
		c.socket = socket.New(conn, buffered.Reader)
	} else if conn != nil {
		conn.Close()
	}
	return err == nil
}

// attend runs the connection from the upgrade to its end.
func (c *consumer) attend(shift context.Context, bounds control.Bounds) {
	ctx, end := context.WithCancelCause(shift)
	defer end(nil)
	c.end = end
	defer context.AfterFunc(shift, func() {
		if errors.Is(context.Cause(shift), errDemoted) {
			time.AfterFunc(demotionGrace, c.socket.Reset)
		} else {
			time.AfterFunc(evictionGrace, c.socket.Abort)
		}
	})()
	listening, stopListening := context.WithCancel(context.Background())
	peerGone := make(chan struct{})
	go func() {
		defer close(peerGone)
		_ = c.socket.Listen(listening, c.input()) // whatever the cause, the peer has gone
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
	case errors.As(cause, &named) || errors.As(context.Cause(stream), &named):
		_ = c.notify(event.Error, named.name, named.message)
		_ = c.socket.SendClose(named.closeCode(), named.name)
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
