package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

const (
	upgradeTimeout = 10 * time.Second
	// evictionGrace is how long it has once the edge stops serving.
	evictionGrace = 500 * time.Millisecond
	quotaGrace    = 5 * time.Second
	// demotionGrace is shorter, since on a bad link the close frame waits behind all that is unsent.
	demotionGrace = 150 * time.Millisecond
)

// streamError is an error that the protocol tells the consumer by name.
type streamError struct{ name, message string }

func (e *streamError) Error() string { return e.name + ": " + e.message }

// These errors have close codes of their own.
const invalidMessage, messageTooLarge = "InvalidMessage", "MessageTooLarge"

const updateTooSlow, consumerTooSlow = "UpdateTooSlow", "ConsumerTooSlow"

var closeCodes = map[string]ws.StatusCode{invalidMessage: ws.StatusInvalidFramePayloadData, messageTooLarge: ws.StatusMessageTooBig}

func tooSlow(format string, args ...any) error {
	return &streamError{consumerTooSlow, fmt.Sprintf(format, args...)}
}

// errUnreadable wraps a failure to read the log, which another node may not have.
var errUnreadable = errors.New("this node cannot read the log")

// Unreadable is the reason under which that is counted.
const Unreadable = "Unreadable"

var errUnsettled = errors.New("the relay has restarted or is out of reach, so this node cannot yet tell whether it has the events at this cursor: try again with the same one")

// Open upgrades a request. It returns no consumer if that is refused, or has been answered already.
func (h *Hub) Open(w http.ResponseWriter, r *http.Request, asked admit.Request, pass *access.Pass, bounds control.Bounds) (*Consumer, *admit.Refusal) {
	ctx, cancel := context.WithCancel(pass.Context())
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	c := &Consumer{
		hub: h, Subscription: asked.Subscription, pass: pass,
		updated: make(chan struct{}, 1), roused: time.Now(),
		seat: h.matchers[render.Form{Records: asked.Form.Records, V2: asked.Form.V2}].Seat(asked.Shard),
	}
	c.options.Store(asked.Filter)
	// Browsers hide why an upgrade was refused, so clients ask again with a plain GET.
	plain := !strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
	switch refused := cmp.Or(c.tryCursor(ctx, bounds, plain), pass.Refusal()); {
	case refused != nil:
		return nil, refused
	case plain:
		return nil, admit.RefusedAsPlain
	case !c.upgrade(w, r):
		return nil, nil
	}
	return c, nil
}

// tryCursor puts off a cursor that only a coming jump can judge, and refuses one of the second version before the upgrade. Only then do its clients give up.
func (c *Consumer) tryCursor(ctx context.Context, bounds control.Bounds, atOnce bool) *admit.Refusal {
	if bounds.Provisional && pastHead(c.Cursor, bounds) {
		return admit.Unavailable(errUnsettled)
	} else if refused := c.checkReach(ctx, bounds); refused != nil || !c.Form.V2 {
		return refused
	}
	trial := c.trial()
	start := trial.start
	if atOnce {
		start = trial.seek
	}
	err := start(ctx, bounds)
	named, refused := errors.AsType[*streamError](err)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return cmp.Or(c.pass.Refusal(), admit.Unavailable(context.Cause(ctx)))
	case !refused:
		c.hub.Metrics.Disconnects.WithLabelValues(Unreadable).Inc()
		return admit.Unavailable(errUnreadable)
	case named.name == "OutdatedCursor":
		return access.Refuse(http.StatusBadRequest, "CursorTooOld", "%s", named.message)
	}
	return admit.Invalid("%s", named.message)
}

// trial returns a copy that has no socket, on which to try the cursor.
func (c *Consumer) trial() *Consumer {
	trial := &Consumer{hub: c.hub, Subscription: c.Subscription, pass: c.pass, seat: c.seat}
	trial.messages = render.Stream{Form: c.Form, Filter: c.options.Load()}
	trial.show()
	return trial
}

// upgrade reports whether the consumer has a socket. If not, the request has been answered.
func (c *Consumer) upgrade(w http.ResponseWriter, r *http.Request) bool {
	if c.Deflate != admit.DeclineDeflate {
		c.Form.Compression = admit.NegotiateDeflate(r.Header, w.Header())
	}
	speaks := func(protocol string) bool { return c.Form.V2 && protocol == jetstream.Subprotocol }
	conn, buffered, _, err := ws.HTTPUpgrader{Timeout: upgradeTimeout, Header: w.Header(), Protocol: speaks}.Upgrade(r, w)
	if err == nil {
		c.socket = socket.New(conn, buffered.Reader)
	} else if conn != nil {
		conn.Close()
	}
	return err == nil
}

// attendance is a connection from its upgrade to its end. One goroutine at a time has it, and none while it is parked.
type attendance struct {
	*Consumer
	ctx, shift context.Context
	peerGone   chan struct{}
	dismissed  atomic.Bool

	stopListening, stopPings, done func()
	stopEviction                   func() bool
}

// Attend runs the connection, which may go on after it has returned. It calls done once that has ended. The pass's context must come from shift.
func (c *Consumer) Attend(shift context.Context, bounds control.Bounds, done func()) {
	a := &attendance{Consumer: c, shift: shift, peerGone: make(chan struct{}), done: done}
	a.ctx, c.end = context.WithCancelCause(c.pass.Context())
	if err := c.setFilter(c.options.Swap(new(filter.Filter))); err != nil {
		c.end(err)
	}
	a.stopEviction, a.stopPings = context.AfterFunc(c.pass.Context(), a.evict), c.socket.KeepAlive(c.hub.Ping)
	c.pass.LapsesIf(a.hasLapsed)
	var listening context.Context
	listening, a.stopListening = context.WithCancel(context.Background())
	go func() {
		defer close(a.peerGone)
		_ = c.socket.Listen(listening, c.input()) // whatever the cause, the peer has gone
		c.end(nil)
		c.socket.Abort()
	}()
	if err := c.join(a.ctx, bounds); err != nil {
		a.close(err)
	} else {
		a.proceed(nil)
	}
}

// hasLapsed reports that the stream is over or bound to be, or that its peer is out of reach. The socket stays open for long, so that a slow reader gets its error.
func (a *attendance) hasLapsed() bool {
	return a.dismissed.Load() || a.ctx.Err() != nil || a.timing.Blocked(time.Now()) > a.hub.Patience.Stall || a.socket.Unanswered()
}

// evict soon closes the connection too, since a consumer that has stopped reading would never get its error.
func (a *attendance) evict() {
	switch refusal := a.pass.Refusal(); {
	case refusal != nil && refusal.Name == access.QuotaExceeded: // its cursor is worth a longer wait
		time.AfterFunc(quotaGrace, a.socket.Reset)
	case refusal != nil:
		time.AfterFunc(evictionGrace, a.socket.Reset)
	case errors.Is(context.Cause(a.shift), ErrDemoted):
		time.AfterFunc(demotionGrace, a.socket.Reset)
	default:
		time.AfterFunc(evictionGrace, a.socket.Abort)
	}
}

// proceed takes the outcome of the last step.
func (a *attendance) proceed(err error) {
	if err = a.stream(a.ctx, err); errors.Is(err, errParks) {
		a.seat.Park(a.reader, a.messages.Filter, a.bookmark.Through, a.deliver, func() { a.proceed(a.rise(a.ctx)) })
	} else {
		a.close(err)
	}
}

func (a *attendance) close(cause error) {
	a.quit()
	a.dismissed.Store(true)
	reason := a.dismiss(a.ctx, a.shift, cause)
	a.hub.Metrics.Disconnects.WithLabelValues(reason).Inc()
	a.hub.Log.Log(a.ctx, levelOf(reason), "a consumer left", "id", a.pass.ID, "address", a.pass.Address, "client", a.pass.UserAgent, "cursor", a.position.Load(), "reason", reason, "error", cause)
	select {
	case <-a.peerGone:
	case <-time.After(socket.AbandonAfter): // closed sooner, the socket would answer a ping with a reset, which drops the error
	}
	a.stopListening()
	a.socket.Abort()
	<-a.peerGone
	a.setHeld(false)
	a.stopPings()
	a.stopEviction()
	_ = a.setFilter(new(filter.Filter)) // there is always room for less
	a.end(nil)
	a.done()
}

// levelOf leaves a trace of each consumer that the relay has cut off.
func levelOf(reason string) slog.Level {
	if reason == access.Disconnected || reason == access.QuotaExceeded || reason == consumerTooSlow {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

// dismiss tells the consumer why its stream ended, if it can still be told, and
// returns the reason. The code is never 1000, which stops common clients for good.
func (c *Consumer) dismiss(stream, shift context.Context, cause error) (reason string) {
	switch named := cmp.Or(c.named(cause), c.named(context.Cause(stream))); {
	case named != nil:
		_ = c.notify(event.Error, named.name, named.message)
		_ = c.socket.SendClose(cmp.Or(closeCodes[named.name], ws.StatusPolicyViolation), named.name)
		return named.name
	case shift.Err() != nil:
		c.reportLastProgress()
		_ = c.socket.SendClose(ws.StatusGoingAway, context.Cause(shift).Error())
		return "GoingAway"
	case errors.Is(context.Cause(stream), errCrowded):
		c.reportLastProgress()
		_ = c.socket.SendClose(ws.StatusGoingAway, errCrowded.Error())
		return "Crowded"
	case errors.Is(cause, errUnreadable):
		c.hub.Log.Warn("a consumer was closed", "cursor", c.position.Load(), "error", cause)
		_ = c.socket.SendClose(ws.StatusInternalServerError, errUnreadable.Error())
		return Unreadable
	}
	c.socket.Abort()
	return "Left"
}
