// Package entries sends the records that accounts owe to consumers, for the hosts that the node
// reads. It keeps nothing that must last: debts are the sequencer's, so after a restart an entry begins again.
// Its decisions are in package entry.
package entries

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/places"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// piecesInFlight last for two seconds at the full pace, which is over two polls of the directory.
	piecesInFlight = 256
	remembered     = 1 << 16
	debtorsPage    = 256
	pollInterval   = 200 * time.Millisecond
	// offlineAfter outlasts a host's restart and the next dial, since kept rows come with no sync.
	offlineAfter = 20 * time.Second
	// askAhead of that the host is asked, since a dial that times out takes as long.
	askAhead = 10 * time.Second
	// offlineRest lies between two looks at the debtors of a host that has no stream, which may be gone for good.
	offlineRest = 30 * time.Second
)

// rests are the pauses between looks at a host's debtors, for as long as none is due.
var rests = backoff.Doubling{First: pollInterval, Most: 3 * time.Second}

// Line is the node's way to the log. It is safe for concurrent use.
type Line interface {
	Progress(model.HostID) (model.StreamProgress, bool)
	HasSpareRoom(model.HostID) bool
	// SendPiece calls cut at most once, in step with the calls of Passing, and not after it has returned.
	SendPiece(ctx context.Context, id model.HostID, cut func() (_ *model.Piece, _ model.Payload, cost int)) (model.Debtor, error)
}

// Rows gives records in the order of their paths, and then io.EOF.
type Rows interface {
	Next() (event.Row, error)
	Close() error
}

// Records are what an entry is cut from.
type Records struct {
	Rows
	Head   model.Head
	Signed []byte
	Patch  model.Patch
	// Named says that the host names Head as its own, though the feed cannot reach that.
	Named bool
	// Salvaged says that some come from the kept files, since the host has lost them.
	Salvaged bool
	// Whole is that of a model.Piece.
	Whole bool
}

// Exported takes over a list.
func Exported(list *export.List) *Records {
	r := &Records{Rows: list, Head: model.Head{Rev: list.Head.Rev, Commit: list.Head.Commit, Root: list.Head.Root}, Signed: list.Commit, Salvaged: list.Salvaged}
	if list.Missing > 0 {
		r.Patch = model.SomeExported
	}
	return r
}

// ErrUnchanged comes with the failure of a Fetch, if the host names no later head than the one whose records the relay has kept.
var ErrUnchanged = errors.New("its head has not changed")

// Fetch gets an account's verified records from its host, within the limits on that.
type Fetch func(ctx context.Context, id model.HostID, debtor *control.Debtor, failedBefore bool) (*Records, error)

// Ask is for a host that has no stream, and reports what ErrUnchanged does.
type Ask func(ctx context.Context, id model.HostID, debtor *control.Debtor) (unchanged bool)

// Recall gets those that the relay kept before the account became inactive or, given a root, those that make up that tree. It may give nil.
type Recall func(ctx context.Context, did string, root cid.CID) (Rows, error)

// Config describes a Sender.
type Config struct {
	Self    model.NodeID
	Control *control.Client
	// Memory bounds the commits that are held for all copies.
	Memory int64
	Recall Recall
	// Owner names whose turn a host's entries take.
	Owner   func(model.HostID) string
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// Sender is safe for concurrent use.
type Sender struct {
	Config
	line     Line
	fetch    Fetch
	ask      Ask
	copies   copies
	pacer    pacer
	sent     atomic.Bool  // a piece, since the last poll
	others   atomic.Int64 // nodes that are sending
	inFlight *semaphore.Weighted
	places   *places.Places
	past     *lru.Cache[hosted, attempts]
	tasks    sync.WaitGroup
	attempts *prometheus.CounterVec
	rows     prometheus.Counter
	problems rate.Sometimes // bounds the lines that hosts can cause in the log

	mu         sync.Mutex // taken before that of the copies
	hosts      map[model.HostID]*host
	jobs       map[string]*job
	offers     map[string]*offer
	redactions uint64 // as last heard
}

// hosted is an account at one host.
type hosted struct {
	host model.HostID
	did  string
}

// host is one that has debtors.
type host struct {
	id   model.HostID
	ctx  context.Context
	end  context.CancelFunc
	jobs *semaphore.Weighted
	turn *turn
	// recallsFrom is when its stream will have been down for offlineAfter. It belongs to serve.
	recallsFrom time.Time
}

// New returns a Sender that is to be run.
func New(config Config) *Sender {
	factory := promauto.With(config.Metrics)
	s := &Sender{
		Config: config, copies: copies{limit: config.Memory, byDID: map[string][]*watched{}}, places: newPlaces(),
		pacer: pacer{node: newTurn()}, inFlight: semaphore.NewWeighted(piecesInFlight),
		problems: rate.Sometimes{First: 20, Interval: 5 * time.Second},
		hosts:    map[model.HostID]*host{}, jobs: map[string]*job{}, offers: map[string]*offer{},
		attempts: factory.NewCounterVec(prometheus.CounterOpts{Name: "driftwood_entries_total", Help: "Attempts to send an account's records after a sync, by outcome."}, []string{"outcome"}),
		rows:     factory.NewCounter(prometheus.CounterOpts{Name: "driftwood_entry_records_total", Help: "Records that were stored to follow a sync."}),
	}
	for _, outcome := range []string{sent, overtaken, failed} {
		s.attempts.WithLabelValues(outcome)
	}
	s.past, _ = lru.New[hosted, attempts](remembered) // fails only for a size below 1
	return s
}

// Run works until ctx ends, and returns nil once all work has stopped.
func (s *Sender) Run(ctx context.Context, line Line, fetch Fetch, ask Ask) error {
	s.line, s.fetch, s.ask = line, fetch, ask
	for wait.Lull(ctx, pollInterval) {
		s.poll(ctx)
	}
	s.tasks.Wait()
	s.dropOffers(func(*offer) bool { return true })
	return nil
}

// poll compares the work that is under way with what is owed.
func (s *Sender) poll(ctx context.Context) {
	s.dropOffers(func(o *offer) bool { return time.Since(o.made) > offerLife })
	s.mu.Lock()
	jobs := slices.Collect(maps.Values(s.jobs))
	s.mu.Unlock()
	request := &control.DebtsRequest{Node: s.Self, Sending: s.sent.Swap(false) || s.pacer.hosts.Load() > 0}
	for _, j := range jobs {
		request.DIDs = append(request.DIDs, j.did)
	}
	reply, err := control.CallOrGiveUp(ctx, s.Control, control.Debts, request)
	if err != nil {
		s.Log.Debug("cannot ask whose records are owed", "error", err)
		return
	}
	s.others.Store(int64(reply.Others))
	s.dropOffers(func(o *offer) bool { return o.redactions < reply.Redactions })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.redactions = reply.Redactions
	for i, j := range jobs {
		if debtor := &reply.Debtors[i]; debtor.Owed() {
			j.cleared = reply.Redactions
		} else {
			j.end()
		}
	}
	gone := maps.Clone(s.hosts)
	for _, id := range reply.Hosts {
		delete(gone, id)
		if s.hosts[id] == nil {
			h := &host{id: id, jobs: semaphore.NewWeighted(hostJobs), turn: newTurn()}
			h.ctx, h.end = context.WithCancel(ctx)
			s.hosts[id] = h
			s.tasks.Go(func() { s.serve(h) })
		}
	}
	for id, h := range gone {
		h.end()
		delete(s.hosts, id)
	}
}

// Cleared is how many redactions cover nothing that the sender holds, or has yet to store.
func (s *Sender) Cleared() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	cleared := uint64(math.MaxUint64)
	for _, j := range s.jobs {
		cleared = min(cleared, j.cleared)
	}
	for _, o := range s.offers {
		cleared = min(cleared, o.redactions)
	}
	return cleared
}

// serve goes round a host's debtors. An export needs the host's stream, so once that has been down for a while, only kept rows are sent.
func (s *Sender) serve(h *host) {
	h.recallsFrom = time.Now().Add(offlineAfter)
	nextOffline := h.recallsFrom.Add(-askAhead)
	for rest := time.Duration(0); wait.Sleep(h.ctx, rest); rest = rests.Next(rest) {
		offline := s.isOffline(h)
		if offline && time.Now().Before(nextOffline) {
			continue
		}
		started := s.startJobs(h, offline)
		switch {
		case !offline:
			h.recallsFrom = time.Now().Add(offlineAfter)
			nextOffline = h.recallsFrom.Add(-askAhead)
		case started:
			nextOffline = time.Now().Add(entry.Patience)
		case time.Now().Before(h.recallsFrom):
			nextOffline = h.recallsFrom
		default:
			nextOffline = time.Now().Add(offlineRest)
		}
		if started {
			rest = 0
		}
	}
}

func (s *Sender) isOffline(h *host) bool {
	progress, _ := s.line.Progress(h.id)
	return !progress.Connected
}

// startJobs reports whether any account was due. It stops if the stream comes or goes.
func (s *Sender) startJobs(h *host, offline bool) (started bool) {
	for after := ""; ; {
		page, err := control.Call(h.ctx, s.Control, control.Debtors, &control.AccountsOfHost{Host: h.id, After: after, Limit: debtorsPage})
		if err != nil {
			return started
		}
		for i := range *page {
			debtor := &(*page)[i]
			after = debtor.DID
			if s.isOffline(h) != offline {
				return started
			}
			if s.due(h, debtor, offline) && (offline || s.line.HasSpareRoom(h.id)) {
				started = s.start(h, debtor.DID, offline) || started
			}
		}
		if len(*page) < debtorsPage || !wait.Sleep(h.ctx, pollInterval) {
			return started
		}
	}
}

// due leaves an account that is being resynced to that download. One that has no head yet waits for its first commit or a sweep, unless records are kept.
func (s *Sender) due(h *host, debtor *control.Debtor, offline bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	past, _ := s.past.Peek(hosted{h.id, debtor.DID})
	if offline && (debtor.Head.Rev == 0 || len(past.recallableOffline(debtor)) == 0) {
		return false
	}
	return (debtor.Head.Rev != 0 || debtor.Kept) && s.jobs[debtor.DID] == nil && !past.spree.Rests(time.Now()) && (s.offers[debtor.DID] != nil || !s.copies.has(debtor.DID) && past.due(debtor.Cause, time.Now()))
}

// start waits for a place.
func (s *Sender) start(h *host, did string, offline bool) bool {
	ctx, end := context.WithCancel(h.ctx)
	leave, err := s.takePlace(h, end)
	if err != nil {
		end()
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	j := &job{Sender: s, hosted: hosted{h.id, did}, turn: h.turn, end: end, cleared: s.redactions, offline: offline, recallsFrom: h.recallsFrom}
	alone := s.jobs[did] == nil // its last host's may not have ended
	if alone {
		s.jobs[did] = j
	}
	s.tasks.Go(func() {
		defer leave()
		defer end()
		if alone {
			j.run(ctx)
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.jobs, did)
		}
	})
	return alone
}
