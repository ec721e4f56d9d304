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
	tracker *stream.Tracker
	backoff stream.Backoff
	pace    stream.Pace
	passed  model.StreamPosition // the last position that the loop was told
	claimed model.StreamPosition // by earlier readers

	// The frame being read.
	frame   *[]byte
	large   int64 // what it holds of the budget for large frames
	arrived time.Time
}

func newReader(h *host, assigned model.Host) *reader {
	from, now := assigned.Position, time.Now()
	return &reader{host: h, tracker: stream.NewTracker(from, now), passed: from, claimed: assigned.Claimed, backoff: stream.NewBackoff(assigned, now)}
}

// run reads the host until ctx ends, dialling again whenever that fails.
func (r *reader) run(ctx context.Context) {
	for {
		attempt, err := r.connect(ctx)
		if ctx.Err() != nil {
			return
		}
		attempt.RetryAfter = outbound.RetryAfter(err)
		wait := r.backoff.Next(attempt, rand.Float64())
		if problem := triage.Describe(err); r.status.fail(problem, time.Now().Add(wait)) {
			r.session.hostLog.problem(r.name, problem)
		}
		if r.sleep(ctx, wait) {
			r.awaitPace(ctx)
		}
	}
}

func (r *reader) lane() *lane { return &r.session.dialers[r.backoff.Standing()] }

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
	r.pace = stream.Pace{}
	alloc := func(size int) []byte { return r.alloc(ctx, size) }
	err = r.open(ctx, opened)
	for err == nil {
		err = r.next(ctx, conn, alloc)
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
	if err != nil {
		return nil, err
	}
	r.session.metrics.dials.Inc()
	conn, err := r.session.config.Outbound.Subscribe(ctx, r.name, r.tracker.Dial())
	done(err != nil)
	return conn, err
}

// alloc is called when a frame begins to arrive.
func (r *reader) alloc(ctx context.Context, size int) []byte {
	r.arrived = time.Now()
	if size <= smallFrame {
		r.status.begin(receiving, r.arrived)
	} else {
		r.status.begin(working, r.arrived)
		if r.session.budget.large.Acquire(ctx, int64(size)) == nil {
			r.large = int64(size)
		}
		r.status.begin(receiving, time.Now())
	}
	r.frame = newFrame(size)
	return *r.frame
}

func (r *reader) endFrame() {
	if r.large > 0 {
		r.session.budget.large.Release(r.large)
	}
	r.frame, r.large = nil, 0
}

// next deals with one message. An error ends the connection.
func (r *reader) next(ctx context.Context, conn *outbound.Stream, alloc func(int) []byte) error {
	if err := r.awaitRoom(ctx); err != nil {
		return err
	}
	defer r.endFrame()
	began := time.Now()
	r.status.begin(listening, began)
	frame, err := conn.Next(alloc)
	if err != nil && !errors.Is(err, outbound.ErrUnreadable) {
		return err
	}
	it := &triage.Item{Source: r.source, Read: time.Now(), Cost: triage.ItemOverhead}
	var ev *event.Event
	if err == nil {
		r.session.metrics.bytes.Add(float64(len(frame)))
		ev, err = event.Parse(frame)
	}
	if ev == nil {
		err = r.unreadable(err)
	} else {
		it.Late = stream.Late(ev.Time, it.Read, r.arrived.Sub(began))
		err = r.accept(it, ev, err)
	}
	it.Position = r.tracker.Position()
	r.session.lifeline.hear(r.name)
	r.status.frame(it.Position, it.Event != nil, it.Late, it.Read)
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

// pass hands an item to the loop, once there is credit and memory for it.
func (r *reader) pass(ctx context.Context, it *triage.Item) error {
	// What is read a second time reaches no consumer, and live events wait behind it.
	if it.Late && it.Event != nil && !r.claimed.Covers(it.Position) {
		r.awaitCredit(ctx, it)
	}
	if err := r.pay(ctx, it); err != nil {
		return err
	}
	r.passed = it.Position
	if !wait.Send(ctx, r.session.loop.arrivals, it) {
		r.Release(it.Cost, it.Late)
		return ctx.Err()
	}
	return nil
}

func (r *reader) awaitCredit(ctx context.Context, it *triage.Item) {
	backlog, sent := r.session.backlog, it.Event.Time
	if !backlog.limited.Load() {
		r.pace = stream.Pace{}
	} else if patience := r.pace.Patience(it.Read.Sub(sent)); patience > 0 && backlog.wait(ctx, patience) {
		r.pace.Credited(time.Since(sent))
	}
}
