package directory

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// streamPatience, plus three polls' time, is how long a stream may be behind the polls before it is dialled again.
	streamPatience = 400 * time.Millisecond
	// noStreamGap is the time between dials of a server that has no stream.
	noStreamGap = time.Minute
)

var (
	redialGap  = backoff.Doubling{First: 50 * time.Millisecond, Most: 5 * time.Second}
	errStalled = errors.New("the stream lacks an operation that /export has")
)

// feedStream is one connection to /export/stream.
//
// A stream can stall with no sign, and still answer pings. So it ends a round trip only by bringing
// an operation that was made after the trip began: all that had been published by then came before it.
type feedStream struct {
	close     context.CancelFunc
	socket    *outbound.Socket // nil until it is open
	opened    time.Time
	from, seq int64
	checked   bool // a poll has confirmed our place since it opened
	// toReread is what it must bring first, if it began at the anchor. Only then does it prove the place without a poll.
	toReread []position
	rereads  bool
	behind   time.Time // since when it has lacked an operation and brought none
	vouched  time.Time // when it last ended a round trip
}

// brought reports whether this very connection has delivered the operation at a place.
func (l *feedStream) brought(at position) bool { return l != nil && l.from < at.Seq && at.Seq <= l.seq }

// streaming reports whether the stream has lately ended a round trip.
func (f *follower) streaming(now time.Time) bool {
	return f.link != nil && now.Sub(f.link.vouched) < checkGap
}

// tendLink dials or gives up, as is due, and returns how soon to call it again.
func (f *follower) tendLink(ctx context.Context, now time.Time) time.Duration {
	l, s := f.link, f.source
	switch {
	case l == nil && (s.seekTo != 0 || s.absent || s.at.byTime() || !s.limited()):
		return heartbeat
	case l == nil && now.Before(f.redial):
		return f.redial.Sub(now)
	case l == nil:
		f.dial(ctx)
		return heartbeat
	case l.socket == nil:
		return heartbeat
	case s.failures > 0 && !l.rereads && !l.checked:
		f.dropLink(errors.New("no poll confirms where it began"), now)
		return 0
	case l.seq >= s.at.Seq:
		l.behind = time.Time{}
	case l.behind.IsZero():
		l.behind = now
	}
	if l.behind.IsZero() {
		return heartbeat
	}
	if len(f.events) == 0 && now.Sub(l.behind) > streamPatience+3*f.poll.took {
		f.client.log.Warn("the directory's stream has stalled; polling until it moves again", "url", s.url)
		f.dropLink(errStalled, now)
		return 0
	}
	return streamPatience / 4
}

func (f *follower) streamed(e entry, now time.Time) {
	l, s := f.link, f.source
	if len(l.toReread) > 0 {
		if !e.isAt(l.toReread[0]) {
			f.seekAgain()
			return
		}
		l.toReread = l.toReread[1:]
	}
	l.seq, l.behind = max(l.seq, e.seq), time.Time{}
	f.take(e)
	// While the place is in doubt nothing is emitted, or the next leader would begin beyond what has been lost.
	placed := len(l.toReread) == 0 && (l.rereads || l.checked) && s.lostSince.IsZero() && s.owed == 0 && !f.trailing()
	if made := s.clock.madeAfter(time.UnixMilli(e.millis), now); placed && made.After(l.opened) {
		l.vouched = now
		f.cover(made)
		if s.failures > 0 || f.poll.asking {
			f.owe(time.Now())
		}
	}
}

func (f *follower) dial(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	x, after := f.source.exporter, f.source.at
	f.link = &feedStream{close: cancel, from: after.Seq, seq: after.Seq}
	// While polls fail, the stream must confirm the place itself. A directory refuses that if the operation is a week old.
	if f.link.rereads = f.source.failures > 0; f.link.rereads && after.Seq != 0 {
		after, f.link.toReread = f.source.anchor().plus(-1), slices.Clone(f.source.trail)
	}
	go func() {
		err := f.readStream(ctx, x, after)
		f.send(ctx, func(now time.Time) { f.dropLink(err, now) })
	}()
}

// readStream runs beside the follower, and touches it only through events.
func (f *follower) readStream(ctx context.Context, x *exporter, after position) error {
	socket, err := f.client.trusted.OpenSocket(ctx, string(x.url)+"/export/stream?cursor="+after.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	x.hadStream.Store(true)
	f.send(ctx, func(now time.Time) { f.link.socket, f.link.opened = socket, now })
	for {
		kind, message, err := socket.Receive(outbound.Allocate)
		if err != nil {
			return err
		}
		if kind == ws.OpPong {
			continue
		}
		e, err := f.client.readEntry(message)
		if err != nil {
			return err
		}
		if e.seq == 0 {
			return errors.New("the stream sent an operation with no seq")
		}
		f.send(ctx, func(now time.Time) { f.streamed(e, now) })
	}
}

func (f *follower) closeLink() {
	if f.link != nil {
		f.link.close()
		f.link = nil
	}
}

// dropLink falls back to polls, which also mend OutdatedCursor and ConsumerTooSlow.
func (f *follower) dropLink(cause error, now time.Time) {
	l, s := f.link, f.source
	f.client.log.Debug("polling the directory, for want of its stream", "cause", cause)
	f.closeLink()
	if l.socket != nil && now.Sub(l.opened) > redialGap.Most {
		f.redials = 0
	}
	gap := redialGap.After(f.redials + 1)
	if isAbsent(cause) && !s.hadStream.Load() {
		s.lacksStream.Store(true)
		gap = noStreamGap
	}
	f.redial, f.redials = now.Add(max(outbound.RetryAfter(cause), gap)), f.redials+1
	if closed, ok := errors.AsType[*outbound.CloseError](cause); ok && closed.Reason == "FutureCursor" {
		f.seekAgain()
		f.newest, f.poll.more = 0, true // it has said so itself, so it is no replica that trails
	}
}
