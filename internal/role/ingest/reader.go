package ingest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// reader is the one goroutine that a host costs.
type reader struct {
	*host
	source  *triage.Source
	tracker *stream.Tracker
	penalty stream.Penalty
	hasSlot bool // for a socket
	backoff stream.Backoff
	passed  model.StreamPosition // the last position that the loop was told
	claimed model.StreamPosition // by earlier readers

	// The frame being read.
	frame   *[]byte
	charged int64 // to the holder, for it
}

func newReader(h *host, assigned model.Host) *reader {
	r := &reader{host: h, backoff: stream.NewBackoff(assigned, time.Now())}
	r.startAt(assigned.Position, assigned.Claimed)
	return r
}

func (r *reader) startAt(from, claimed model.StreamPosition) {
	r.tracker, r.passed = stream.NewTracker(from, time.Now()), from
	if claimed.Epoch >= r.claimed.Epoch && !r.claimed.Covers(claimed) {
		r.claimed = claimed
	}
	r.source = r.session.loop.core.NewSource(model.Host{ID: r.id, Name: r.name, Assignment: r.assignment, Position: from, Claimed: r.claimed}, r.host)
}

const evicted = "it was disconnected for holding the most memory while that was short: its frames come slowly, or its events wait for the directory"

// run reads the host for as long as it is assigned. After an eviction it begins again at the first event that was dropped.
func (r *reader) run(session, assigned context.Context) {
	for assigned.Err() == nil {
		reading, evict := context.WithCancel(assigned)
		r.evict.Store(&evict)
		r.read(reading)
		evict()
		r.releaseSlot()
		finished, read, err := r.session.loop.drop(session, r.source)
		if err != nil || assigned.Err() != nil {
			return
		}
		r.startAt(finished, read)
		r.status.frame(finished, false, false, time.Now())
		r.session.metrics.evictions.Inc()
		pause := r.penalty.Next(time.Now(), rand.Float64())
		r.fail(evicted, pause)
		wait.Sleep(assigned, pause)
	}
}

func (r *reader) fail(problem string, pause time.Duration) {
	if r.status.fail(problem, time.Now().Add(pause)) {
		r.session.hostLog.problem(r.name, problem)
	}
}

// read goes on until ctx ends, dialling again whenever a connection fails.
func (r *reader) read(ctx context.Context) {
	for {
		attempt, err := r.connect(ctx)
		if ctx.Err() != nil {
			return
		}
		attempt.RetryAfter = outbound.RetryAfter(err)
		wait := r.backoff.Next(attempt, rand.Float64())
		r.fail(triage.Describe(err), wait)
		// A host that has only just failed keeps its place ahead of those that wait for one.
		if r.backoff.Standing() > stream.Failing || errors.Is(err, errTurnOver) {
			r.releaseSlot()
		}
		if r.sleep(ctx, wait) {
			r.awaitPace(ctx)
		}
	}
}

func (r *reader) lane() *dialQueue { return &r.session.dialers[r.backoff.Standing()] }

func (r *reader) awaitPace(ctx context.Context) {
	if delay := r.lane().pace.Reserve().Delay(); delay > 0 {
		r.status.postpone(time.Now().Add(delay))
		r.sleep(ctx, delay)
	}
}

// sleep reports whether a pause ran its length. A request to crawl the host ends it.
func (r *reader) sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-r.crawled:
		r.backoff.Forgive()
	case <-ctx.Done():
	}
	return false
}

// connect reads one connection to its end, and always returns why it ended.
func (r *reader) connect(ctx context.Context) (stream.Attempt, error) {
	conn, err := r.dial(ctx)
	if err != nil {
		return stream.Attempt{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	r.session.metrics.connected.Inc()
	defer r.session.metrics.connected.Dec()

	opened, from := time.Now(), r.passed.Cursor
	r.status.connect(conn, opened)
	grow := func(begun []byte, size int) ([]byte, error) { return r.grow(ctx, begun, size) }
	err = r.open(ctx, opened)
	for err == nil {
		err = r.next(ctx, conn, grow)
	}
	return stream.Attempt{Lasted: time.Since(opened), Advanced: r.passed.Cursor > from}, r.status.disconnect(err)
}

// open tells the loop of an epoch that begins with the connection.
func (r *reader) open(ctx context.Context, now time.Time) error {
	r.tracker.Opened(now.Sub(r.added))
	position := r.tracker.Position()
	if position == r.passed {
		return nil
	}
	r.status.frame(position, false, false, now)
	return r.pass(ctx, &triage.Item{Source: r.source, Read: now, Cost: triage.ItemOverhead, Position: position})
}

func (r *reader) dial(ctx context.Context) (*outbound.Stream, error) {
	done, err := r.lane().turn(ctx)
	if err == nil {
		err = r.takeSlot(ctx) // only now, since thousands may wait for their turn
	}
	if err != nil {
		return nil, err
	}
	if !r.backoff.Worked() {
		r.session.newcomers.dialling.Add(1)
		defer r.session.newcomers.dialling.Add(-1)
	}
	r.session.metrics.dials.Inc()
	conn, err := r.session.config.Outbound.Subscribe(ctx, r.name, r.tracker.Dial())
	done(err != nil)
	return conn, err
}

// grow finds memory for the frame that is arriving. Its first piece counts as part of the connection.
func (r *reader) grow(ctx context.Context, begun []byte, size int) ([]byte, error) {
	if begun == nil {
		r.status.begin(receiving, time.Now())
	} else if err := r.charge(ctx, int64(size)); err != nil {
		return nil, err
	}
	smaller := r.frame
	r.frame = newFrame(size)
	frame := append((*r.frame)[:0:size], begun...)
	recycle(smaller)
	return frame, nil
}

func (r *reader) charge(ctx context.Context, size int64) error {
	if !r.holder.TryTake(size - r.charged) {
		r.status.holdBack()
		if err := r.holder.Take(ctx, size-r.charged); err != nil {
			return err
		}
		r.status.begin(receiving, time.Now())
	}
	r.charged = size
	return nil
}

// trim gives a whole frame its true length. One that came in fragments may have far more memory than it needs.
func (r *reader) trim(frame []byte) []byte {
	if len(frame) == cap(frame) {
		return frame
	}
	larger := r.frame
	r.frame = newFrame(len(frame))
	copy(*r.frame, frame)
	recycle(larger)
	return *r.frame
}

func (r *reader) endFrame() {
	if r.charged > 0 {
		r.holder.Add(-r.charged)
	}
	r.frame, r.charged = nil, 0
}

// next deals with one message. An error ends the connection.
func (r *reader) next(ctx context.Context, conn *outbound.Stream, grow outbound.Grow) error {
	if err := r.awaitRoom(ctx); err != nil {
		return err
	}
	defer r.endFrame()
	r.status.begin(listening, time.Now())
	frame, err := conn.Receive(grow)
	if err != nil && !errors.Is(err, outbound.ErrUnreadable) {
		return err
	}
	it := &triage.Item{Source: r.source, Read: time.Now(), Cost: triage.ItemOverhead}
	var ev *event.Event
	if err == nil {
		r.session.metrics.bytes.Add(float64(len(frame)))
		ev, err = event.Parse(r.trim(frame))
	}
	if ev == nil {
		err = r.unreadable(err)
	} else {
		err = r.accept(it, ev, err)
	}
	it.Position = r.tracker.Position()
	r.count(it, len(frame))
	if it.Event == nil && it.Position == r.passed {
		return err
	}
	return errors.Join(err, r.pass(ctx, it))
}

func (r *reader) unreadable(err error) error {
	r.Refused("", "framing", triage.Describe(err))
	if r.tracker.Unreadable() == stream.Redial {
		return err
	}
	return nil
}

var errStreamChanged = errors.New("the host's stream does not continue from our cursor")

// accept puts an event into its item, if it needs a claim. Invalid is the parser's complaint.
func (r *reader) accept(it *triage.Item, ev *event.Event, invalid error) error {
	r.session.metrics.events[ev.Kind].Inc()
	switch action := r.tracker.Frame(ev, it.Read); {
	case ev.Kind == event.Error:
		return fmt.Errorf("the host sent the error %q: %q", ev.Name, ev.Message)
	case action == stream.Redial:
		return errStreamChanged
	case action == stream.Skip || ev.Kind == event.Unknown:
	case ev.DID == "":
		r.Refused("", triage.Label(invalid), triage.Describe(invalid))
	default:
		it.Event, it.Frame, it.Err = ev, r.frame, invalid
		it.Cost += len(*r.frame)
	}
	return nil
}

// pass hands an item to the loop.
func (r *reader) pass(ctx context.Context, it *triage.Item) error {
	position := it.Position
	err := r.admit(ctx, it)
	if err == nil {
		r.passed = position
	}
	return err
}
