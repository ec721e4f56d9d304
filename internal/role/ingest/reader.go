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

// reader reads one host. It has a goroutine except while its connection is idle, which for most hosts is nearly always.
type reader struct {
	*host
	source  *triage.Source
	tracker *stream.Tracker
	penalty stream.Penalty
	hasSlot bool // for a socket
	backoff stream.Backoff
	passed  model.StreamPosition // the last position that the loop was told
	claimed model.StreamPosition // by earlier readers

	// Each context ends with the one before it. Reading also ends with an eviction.
	running, assigned, reading context.Context

	// The present connection.
	conn      *outbound.Stream
	unwatch   func() bool
	opened    time.Time
	from      int64 // the cursor when it opened
	listening bool  // the host's limits have let the next frame in

	// The frame being read.
	frame   *[]byte
	charged int64 // to the holder, for it
}

// startReader reads the host for as long as it is assigned.
func startReader(running, assigned context.Context, h *host, at model.Host) {
	r := &reader{host: h, backoff: stream.NewBackoff(at, time.Now()), running: running, assigned: assigned}
	r.startAt(at.Position, at.Claimed)
	h.session.readers.Add(1)
	r.resume()
}

func (r *reader) startAt(from, claimed model.StreamPosition) {
	r.tracker, r.passed = stream.NewTracker(from, time.Now()), from
	if claimed.Epoch >= r.claimed.Epoch && !r.claimed.Covers(claimed) {
		r.claimed = claimed
	}
	r.source = r.session.loop.core.NewSource(model.Host{ID: r.id, Name: r.name, Assignment: r.assignment, Position: from, Claimed: r.claimed}, r.host)
	var evict context.CancelFunc
	r.reading, evict = context.WithCancel(r.assigned)
	r.evict.Store(&evict)
}

const evicted = "it was disconnected for holding the most memory while that was short: its frames come slowly, or its events wait for the directory"

func (r *reader) resume() { go r.run() }

func (r *reader) run() {
	for r.read(r.reading) {
		if !r.startAgain() {
			r.session.readers.Done()
			return
		}
	}
	r.conn.Notify(r.resume)
}

// startAgain gives back all that the host holds. After an eviction it begins at the first event that was dropped.
func (r *reader) startAgain() bool {
	r.releaseSlot()
	finished, read, err := r.drop(r.running, r.source)
	if err != nil || r.assigned.Err() != nil {
		return false
	}
	r.startAt(finished, read)
	r.status.frame(finished, false, false, time.Now())
	r.session.metrics.evictions.Inc()
	pause := r.penalty.Next(time.Now(), rand.Float64())
	r.fail(evicted, pause)
	wait.Sleep(r.assigned, pause)
	return true
}

func (r *reader) fail(problem string, pause time.Duration) {
	if r.status.fail(problem, time.Now().Add(pause)) {
		r.session.hostLog.problem(r.name, problem)
	}
}

// read goes on until ctx has ended or the connection is idle, dialling again whenever one fails.
func (r *reader) read(ctx context.Context) (ended bool) {
	for {
		var err error
		if r.conn == nil {
			err = r.connect(ctx)
		}
		for err == nil {
			err = r.next(ctx)
		}
		if r.listening {
			return false
		}
		attempt, err := r.hangUp(err)
		if ctx.Err() != nil {
			return true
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

// connect also tells the loop of an epoch that begins with the connection.
func (r *reader) connect(ctx context.Context) error {
	conn, err := r.dial(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	r.conn, r.opened, r.from = conn, now, r.passed.Cursor
	r.unwatch = context.AfterFunc(ctx, func() { conn.Close() })
	r.session.metrics.connected.Inc()
	r.status.connect(conn, now)
	r.tracker.Opened(now.Sub(r.added))
	position := r.tracker.Position()
	if position == r.passed {
		return nil
	}
	r.status.frame(position, false, false, now)
	return r.pass(ctx, &triage.Item{Source: r.source, Read: now, Cost: triage.ItemOverhead, Position: position})
}

// hangUp ends the connection, if one opened, and returns the true cause of its error.
func (r *reader) hangUp(err error) (stream.Attempt, error) {
	if r.conn == nil {
		return stream.Attempt{}, err
	}
	r.unwatch()
	r.conn.Close()
	r.conn, r.unwatch = nil, nil // either would keep a half-read frame in memory
	r.session.metrics.connected.Dec()
	return stream.Attempt{Lasted: time.Since(r.opened), Advanced: r.passed.Cursor > r.from}, r.status.disconnect(err)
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
func (r *reader) grow(begun []byte, size int) ([]byte, error) {
	if begun == nil {
		r.status.begin(receiving, time.Now())
	} else if err := r.charge(r.reading, int64(size)); err != nil {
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

// next deals with one message. An error ends the connection, unless the reader is still listening.
func (r *reader) next(ctx context.Context) error {
	if !r.listening {
		if err := r.awaitRoom(ctx); err != nil {
			return err
		}
		r.status.begin(listening, time.Now())
	}
	defer r.endFrame()
	frame, err := r.conn.Poll(r.grow)
	r.listening = errors.Is(err, outbound.ErrIdle)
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
		it.Cost += len(*r.frame) + it.Event.RepeatedBytes()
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
