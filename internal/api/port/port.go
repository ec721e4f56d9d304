// Package port bounds what clients of the public port can hold: connections, memory and time.
//
// A connection is a request until it is upgraded. Requests share a few places, and
// when those are short the oldest gives way, since an honest one is over in a moment.
// Large ones also take turns at the memory. A consumer needs a slot of its own, and keeps it.
package port

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/places"
)

const (
	// grace is how long a request is safe from newer connections, which wait in the kernel meanwhile.
	grace = 250 * time.Millisecond
	// maxHeaderBytes has room for a URL with 10,000 DIDs.
	maxHeaderBytes = 640 << 10
	headerTimeout  = 10 * time.Second
	// idleTimeout outlasts those of balancers, of which Google's is 10 minutes. One that reuses a connection as it closes answers 502.
	idleTimeout = 11 * time.Minute
	// A request above smallBytes is read only while it has room for the largest, so that those which have begun can end.
	// It keeps that while its bytes keep coming, and for largeGrace.
	smallBytes, largeGrace = 8 << 10, time.Second
)

// Config describes a port.
type Config struct {
	Handler   http.Handler
	TLS       *tls.Config // nil for plain HTTP
	Requests  int
	Consumers *files.Slots
	Log       *slog.Logger
}

// New returns a server and the listener to serve it on. Inner must accept TCP connections.
func New(inner net.Listener, config Config) (*http.Server, net.Listener) {
	l := &listener{Listener: inner, places: config.Requests, large: places.New(max(config.Requests*smallBytes/maxHeaderBytes, 4), largeGrace)}
	server := &http.Server{
		Handler:           admit(config.Consumers, config.Handler),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      time.Minute,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, unwrap(c))
		},
		ConnState: l.changed,
		// Strangers can cause these errors at will.
		ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	if config.TLS != nil {
		return server, tls.NewListener(l, config.TLS)
	}
	return server, l
}

type connKey struct{}

func unwrap(served net.Conn) *conn {
	if secure, ok := served.(*tls.Conn); ok {
		served = secure.NetConn()
	}
	return served.(*conn)
}

// admit gives a request for an upgrade a consumer's slot, which it keeps until its connection closes.
func admit(consumers *files.Slots, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == "" {
			next.ServeHTTP(w, r)
			return
		}
		if !consumers.TryTake() {
			web.Fail(w, web.Errorf(http.StatusServiceUnavailable, "TooManyConsumers", "this node has no socket to spare for another consumer"))
			return
		}
		c := r.Context().Value(connKey{}).(*conn)
		c.slot.Store(consumers)
		next.ServeHTTP(w, r)
		if !c.left.Load() { // it was refused
			c.releaseSlot()
		}
	})
}

// Spare keeps a request from giving way until done is called. It is for one that has proved to be the operator's, and may be long.
func Spare(r *http.Request) (done func()) {
	c, served := r.Context().Value(connKey{}).(*conn)
	if !served {
		return func() {}
	}
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	evicted := c.left.Load()
	l.leave(c)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !evicted {
			c.place, c.since = l.requests.PushBack(c), time.Now()
			c.left.Store(false)
		}
	}
}

type listener struct {
	net.Listener
	places int
	large  *places.Places

	mu       sync.Mutex
	requests list.List // of *conn, oldest first
}

// conn keeps the methods of a TCP connection, which the edge writes through.
type conn struct {
	gather.Conn
	listener *listener
	left     atomic.Bool // it is no longer a request
	slot     atomic.Pointer[files.Slots]

	timing   sync.Mutex
	deadline time.Time // for reading

	// The listener's lock guards these.
	place    *list.Element
	since    time.Time
	received int
	room     *places.Place      // among the large requests
	giveUp   context.CancelFunc // ends its wait for that
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: gather.Conn{TCPConn: accepted.(*net.TCPConn)}, listener: l}
	for !l.enter(c) {
		time.Sleep(time.Millisecond)
	}
	return c, nil
}

func (l *listener) enter(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.requests.Len() >= l.places {
		oldest := l.requests.Front().Value.(*conn)
		if time.Since(oldest.since) < grace {
			return false
		}
		l.evict(oldest)
	}
	c.place, c.since = l.requests.PushBack(c), time.Now()
	return true
}

func (l *listener) evict(c *conn) {
	l.leave(c)
	c.TCPConn.Close()
}

func (l *listener) leave(c *conn) {
	if !c.left.Swap(true) {
		l.requests.Remove(c.place)
		c.endRequest()
	}
}

// endRequest needs the listener's lock.
func (c *conn) endRequest() {
	if c.giveUp != nil {
		c.giveUp()
	}
	if c.room != nil {
		c.room.Leave()
	}
	c.received, c.room, c.giveUp = 0, nil, nil
}

func (l *listener) changed(served net.Conn, state http.ConnState) {
	c := unwrap(served)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.left.Load():
	case state == http.StateHijacked || state == http.StateClosed:
		l.leave(c)
	case state == http.StateIdle: // its next request is a new one
		c.endRequest()
		c.since = time.Now()
		l.requests.MoveToBack(c.place)
	}
}

func (c *conn) releaseSlot() {
	if slots := c.slot.Swap(nil); slots != nil {
		slots.Release()
	}
}

func (c *conn) Close() error {
	defer c.releaseSlot()
	return c.TCPConn.Close()
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if n > 0 && !c.left.Load() {
		if err := c.charge(n); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.timing.Lock()
	defer c.timing.Unlock()
	c.deadline = deadline
	return c.TCPConn.SetReadDeadline(deadline)
}

// excuse gives back the time spent in line. Otherwise each in a long line would reach its front too late to end.
func (c *conn) excuse(waited time.Duration) {
	c.timing.Lock()
	defer c.timing.Unlock()
	if !c.deadline.IsZero() {
		c.deadline = c.deadline.Add(waited)
		_ = c.TCPConn.SetReadDeadline(c.deadline) // fails only once closed
	}
}

// charge waits for room once a request has proved to be large.
func (c *conn) charge(bytes int) error {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.room != nil { // these are few, and must outlast the retries of those that wait
		c.room.Moved(bytes)
		c.since = time.Now()
		l.requests.MoveToBack(c.place)
		return nil
	}
	if c.left.Load() {
		return nil
	}
	if c.received += bytes; c.received <= smallBytes {
		return nil
	}
	ctx, giveUp := context.WithTimeout(context.Background(), headerTimeout)
	defer giveUp()
	c.giveUp = giveUp
	l.mu.Unlock()
	began := time.Now()
	room, err := l.large.Take(ctx, func() { c.TCPConn.Close() })
	l.mu.Lock()
	if c.room = room; c.left.Load() {
		c.endRequest()
		return nil // it has been closed, or spared
	}
	if c.excuse(time.Since(began)); err != nil {
		c.TCPConn.Close() // or the server would call the part that it has read a bad request
	}
	return err
}
