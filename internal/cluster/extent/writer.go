package extent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent/placement"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const writerTick = 25 * time.Millisecond

// ErrTooLarge reports a payload over MaxPayload.
var ErrTooLarge = errors.New("payload too large for a record")

// Issuer gets a new extent, if possible on stores other than avoid. Each has a
// higher id than the last.
type Issuer func(ctx context.Context, avoid []model.NodeID) (model.Extent, error)

// Writer makes payloads durable on the stores. It is safe for concurrent use.
//
// Locations resolve in the order appended and rise by (extent, offset). Within
// an extent they are contiguous from its first record.
type Writer struct {
	net     *rpc.Network
	cluster Cluster
	issue   Issuer
	log     *slog.Logger

	appends *wait.Queue[*Pending]
	stopped error // why Run ended; set before appends is closed

	// The rest belongs to Run. Other goroutines send it closures through events.
	events  *wait.Queue[func(now time.Time)]
	machine *placement.Machine[*Pending]
	links   map[model.NodeID]*storeStream
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
}

// Pending is a payload on its way to the stores.
type Pending struct {
	payload []byte
	done    chan struct{}
	at      model.Location
	err     error
}

// Wait returns the payload's location once View.SyncCopies stores have synced
// it. It fails if ctx ends or the writer stops first.
func (p *Pending) Wait(ctx context.Context) (model.Location, error) {
	if _, err := wait.Receive(ctx, p.done); err != nil {
		return model.Location{}, err
	}
	return p.at, p.err
}

func (p *Pending) resolve(at model.Location, err error) {
	p.payload, p.at, p.err = nil, at, err
	close(p.done)
}

func (p *Pending) location(place placement.Placed[*Pending]) model.Location {
	at := p.at
	at.Extent, at.Offset = place.Extent, place.Offset
	return at
}

// NewWriter returns a writer that leaves each extent at most maxAge after its first record.
func NewWriter(net *rpc.Network, cluster Cluster, issue Issuer, maxAge time.Duration, log *slog.Logger) *Writer {
	return &Writer{
		net: net, cluster: cluster, issue: issue, log: log,
		appends: wait.NewQueue[*Pending](),
		events:  wait.NewQueue[func(time.Time)](),
		machine: placement.New[*Pending](maxAge),
		links:   map[model.NodeID]*storeStream{},
	}
}

// Append queues a payload without blocking. The caller bounds the bytes in
// flight, and never modifies the payload again.
//
// An empty payload is not stored. It resolves in its turn, to a location of
// length 0 in the lowest extent that may still be written, or in extent 0 if
// none has been issued.
func (w *Writer) Append(payload []byte) *Pending {
	p := &Pending{payload: payload, done: make(chan struct{})}
	if len(payload) > MaxPayload {
		p.resolve(model.Location{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, len(payload), MaxPayload))
		return p
	}
	if len(payload) > 0 {
		p.at = model.Location{Length: HeaderSize + uint32(len(payload)), Checksum: Checksum(payload)}
	}
	if !w.appends.Put(p) {
		p.resolve(model.Location{}, w.stopped)
	}
	return p
}

// Run works until ctx ends or the issuer returns control.ErrSessionOver, and
// returns that cause. Appends that are unconfirmed by then fail with it. Call it once.
func (w *Writer) Run(ctx context.Context) error {
	ctx, w.stop = context.WithCancelCause(ctx)
	defer w.workers.Wait()
	defer w.stop(nil)
	tick := time.NewTimer(writerTick)
	defer tick.Stop()
	for ctx.Err() == nil {
		changed := w.cluster.Changed()
		w.step(ctx, time.Now())
		select {
		case <-w.appends.Ready:
		case <-w.events.Ready:
		case <-changed:
		case <-tick.C:
			tick.Reset(wait.UntilTick(w.cluster.View().Vigil(writerTick)))
		case <-ctx.Done():
		}
	}
	w.stopped = context.Cause(ctx)
	for _, p := range append(w.machine.Unconfirmed(), w.appends.Close()...) {
		p.resolve(model.Location{}, w.stopped)
	}
	return w.stopped
}

func (w *Writer) step(ctx context.Context, now time.Time) {
	for _, event := range w.events.Take() {
		event(now)
	}
	for _, p := range w.appends.Take() {
		w.machine.Append(p, p.at.Length)
	}
	w.machine.SetView(w.cluster.View())
	out := w.machine.Step(now)
	for _, cut := range out.Cuts {
		w.hangUp(w.links[cut.Store], cut.Reason)
	}
	for _, store := range out.Dials {
		w.dial(ctx, store)
	}
	for _, send := range out.Sends {
		w.links[send.Store].outbox.Put(&AppendRequest{Store: send.Store, At: send.Tag.location(send.Placed), Payload: send.Tag.payload})
	}
	for _, place := range out.Confirmed {
		place.Tag.resolve(place.Tag.location(place), nil)
	}
	if out.Issue {
		w.workers.Go(func() { w.fetchExtent(ctx, out.Avoid) })
	}
}

func (w *Writer) fetchExtent(ctx context.Context, avoid []model.NodeID) {
	issued, err := w.issue(ctx, avoid)
	switch {
	case err == nil:
		w.events.Put(func(now time.Time) { w.machine.Issued(issued, now) })
	case errors.Is(err, control.ErrSessionOver):
		w.stop(err)
	default:
		w.log.Debug("no extent was issued", "error", err)
		w.events.Put(w.machine.IssueFailed)
	}
}
