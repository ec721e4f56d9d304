// Package pds serves one simulated host: its event stream and the HTTP calls that a relay makes.
// It holds no accounts and decides no misbehaviour. Its owner supplies the first and switches the second.
package pds

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/internal/sim/network/spool"
	"driftwood.example/driftwood/internal/sim/record"
)

// Account is a snapshot of an account on one host.
type Account struct {
	Repo repo.Repo
	// Status is empty while the account is active.
	Status string
	// SpellsActive gives an active account the status "active".
	SpellsActive bool
	// Cached, if set, stands for Repo in every answer but an export.
	Cached *repo.Repo
	// Export, if set, answers getRepo in the host's place.
	Export func(w http.ResponseWriter, snapshot Account, export repo.Export)
}

// Accounts is where hosts find their accounts.
type Accounts interface {
	Find(host uint32, did string) (Account, bool)
	// List returns up to limit accounts from a position, and the next position, or zero after the last.
	List(host uint32, position, limit int) (page []Account, next int)
	// WebDocument returns the DID document of the host's did:web account, or nil.
	WebDocument(host uint32) any
}

// Shared is what the hosts of one process have in common.
type Shared struct {
	Accounts Accounts
	Spool    *spool.Spool
	Ring     *keys.Ring

	Connections, Outdated, Exports, ExportBytes, GreedyExportBytes atomic.Int64
}

// Mode is how a host treats new requests.
type Mode uint8

// The modes of a host.
const (
	Healthy Mode = iota
	// Down drops every connection.
	Down
	// Silent leaves requests unanswered until the client gives up or the mode changes. Open streams stay silent for good.
	Silent
	// Proxy answers with a proxy's error page.
	Proxy
	// Relay calls itself a relay.
	Relay
	// IgnoresCursor replays its whole window to every subscriber.
	IgnoresCursor
	// ResendsCursor starts at the cursor's own event.
	ResendsCursor
	// Empty has no accounts and no events, as after a start on the wrong disk.
	Empty
)

// Host is one host. It is safe for concurrent use.
type Host struct {
	index  uint32
	name   string
	shared *Shared
	spool  *spool.Spool
	deaf   atomic.Bool
	delay  atomic.Int64 // of its stream, in microseconds

	mu   sync.Mutex
	mode Mode
	// modeChanged is closed when the mode changes.
	modeChanged chan struct{}
	events      []stored
	firstSeq    uint64
	// Events below expiredBelow left the spool. Those below trimmedBelow were dropped on purpose.
	expiredBelow, trimmedBelow uint64
	// Every event below sentBelow has been written to some subscriber.
	sentBelow uint64
	wakers    socket.Wakers
	// fate is shared by the streams opened since the last interruption.
	fate                          *socket.Step
	firstConnected, lastConnected int64
	subscriptions                 []record.Subscription
	exports                       []record.Export
}

// NewHost returns a healthy host with no events.
func NewHost(index uint32, name string, shared *Shared) *Host {
	return &Host{index: index, name: name, shared: shared, spool: shared.Spool, firstSeq: 1, fate: new(socket.Step), modeChanged: make(chan struct{})}
}

// UseOwnWindow must come before the host's first event. What it sends then pushes out no other host's frames, and
// the loss of its own is no fault of the run.
func (h *Host) UseOwnWindow(frames *spool.Spool) { h.spool = frames }

func (h *Host) hasOwnWindow() bool { return h.spool != h.shared.Spool }

// SetMode changes how the host answers. Any mode but Healthy also ends or silences its open streams.
func (h *Host) SetMode(mode Mode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.mode = mode
	close(h.modeChanged)
	h.modeChanged = make(chan struct{})
	switch mode {
	case Healthy:
	case Silent:
		h.interrupt(socket.Hang)
	default:
		h.interrupt(socket.End)
	}
}

// DelayStream has each event go out so long after it was made.
func (h *Host) DelayStream(d time.Duration) {
	h.delay.Store(d.Microseconds())
	h.wake()
}

func (h *Host) wake() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.wakers.Wake()
}

// IgnorePings makes the host one that answers none.
func (h *Host) IgnorePings() { h.deaf.Store(true) }

func (h *Host) interrupt(fate socket.Step) {
	*h.fate, h.fate = fate, new(socket.Step)
	h.wakers.Wake()
}

// Connections says whether the host has a subscriber, and when the first and the last came, in Unix microseconds.
func (h *Host) Connections() (connected bool, first, last int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.wakers) > 0, h.firstConnected, h.lastConnected
}

func (h *Host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	mode, modeChanged := h.mode, h.modeChanged
	h.mu.Unlock()
	switch mode {
	case Silent:
		select {
		case <-modeChanged:
		case <-r.Context().Done():
		}
		panic(http.ErrAbortHandler)
	case Down:
		panic(http.ErrAbortHandler)
	case Proxy:
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(http.StatusBadGateway)
		_, _ = io.WriteString(w, "<html><head><title>502 Bad Gateway</title></head><body><h1>502 Bad Gateway</h1></body></html>\r\n")
		return
	case Empty:
		h.serveEmpty(w, r, modeChanged)
		return
	case Relay:
		w.Header().Set("Server", "driftsim (atproto-relay)")
	}
	if serve, ok := routes[r.URL.Path]; !ok {
		http.NotFound(w, r)
	} else if r.Method != http.MethodGet {
		http.Error(w, "use GET", http.StatusMethodNotAllowed)
	} else {
		serve(h, w, r)
	}
}
