package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// Pings overlap, up to so many in one round trip.
	pingsPerTrip = 32
	leastPingGap = time.Millisecond
	// pongPatience, plus three polls' time, is how long a ping may go unanswered, or
	// a stream be behind the polls. Giving up is cheap, since polls take over at once.
	pongPatience = 400 * time.Millisecond
	// trustFor is how long a stream serves as the fence after it was last seen to be current.
	trustFor = 3 * checkGap

	// noStreamGap is the time between dials of a server that has no stream.
	noStreamGap = time.Minute
)

var (
	redialGap  = backoff.Doubling{First: 50 * time.Millisecond, Most: 5 * time.Second}
	errStalled = errors.New("the stream lacks an operation that /export has")
)

// feedStream is one connection to /export/stream.
//
// A directory answers pings while it replays a backlog, and also when its stream has stalled.
// So a pong ends a round trip only while the link has lately been checked by a poll, and has
// delivered all that the polls have.
type feedStream struct {
	close           context.CancelFunc
	socket          *outbound.Socket // nil until it is open
	opened, checked time.Time
	from, seq       int64
	// toReread is what it must bring first, if it began at the anchor. Only then does it prove the place without a poll.
	toReread []position
	rereads  bool
	behind   time.Time // since when it has lacked an operation and brought none

	pings    []time.Time // those with no answer yet
	pongs    uint64      // the number of the last one
	lastPing time.Time
	trip     time.Duration
	excused  time.Time // the follower was not listening until then
}

// brought reports whether this very connection has delivered the operation at a place.
func (l *feedStream) brought(at position) bool { return l != nil && l.from < at.Seq && at.Seq <= l.seq }

func (l *feedStream) unanswered() time.Time {
	switch {
	case len(l.pings) == 0:
		return time.Time{}
	case l.excused.After(l.pings[0]):
		return l.excused
	}
	return l.pings[0]
}

// excuse overlooks a long time in which the follower could not listen.
func (l *feedStream) excuse(from, to time.Time) {
	if to.Sub(from) > pongPatience/4 {
		l.excused, l.behind = to, time.Time{}
	}
}

// streaming reports whether pings serve as round trips.
func (f *follower) streaming(now time.Time) bool {
	l := f.link
	return l != nil && now.Sub(l.checked) < trustFor && l.seq >= f.source.at.Seq && !f.source.stalled && f.source.lostSince.IsZero() && !f.trailing()
}

// tendLink dials, pings or gives up, as is due, and returns how soon to call it again.
func (f *follower) tendLink(ctx context.Context, now time.Time) time.Duration {
	l, s := f.link, f.source
	switch {
	case l == nil && (s.seekTo != 0 || s.absent || s.at.byTime() || s.pollsSuffice()):
		return heartbeat
	case l == nil && now.Before(f.redial):
		return f.redial.Sub(now)
	case l == nil:
		f.dial(ctx)
		return heartbeat
	case l.socket == nil:
		return heartbeat
	case s.failures > 0 && !l.rereads && l.checked.IsZero():
		f.dropLink(errors.New("no poll confirms where it began"), now)
		return 0
	case l.seq >= s.at.Seq:
		l.behind = time.Time{}
	case l.behind.IsZero():
		l.behind = now
	}
	patience := pongPatience + 3*f.poll.took
	switch listening := len(f.events) == 0; {
	case listening && !l.behind.IsZero() && now.Sub(l.behind) > patience:
		s.stalled = true
		f.client.log.Warn("the directory's stream has stalled; polling until it moves again", "url", s.url)
		f.dropLink(errStalled, now)
		return 0
	case listening && len(l.pings) > 0 && now.Sub(l.unanswered()) > patience:
		f.dropLink(errors.New("no answer to a ping"), now)
		return 0
	case !f.streaming(now):
		return pongPatience / 4
	}
	return min(f.ping(now), pongPatience/4)
}

// ping sends a ping if one is due, and returns how soon the next may be.
func (f *follower) ping(now time.Time) time.Duration {
	l, asked, gap := f.link, f.status.Covered, heartbeat
	if len(l.pings) > 0 {
		asked = l.lastPing
	}
	if f.feed.wantsAfter(asked) {
		gap = max(leastPingGap, l.trip/pingsPerTrip)
	}
	if left := l.lastPing.Add(gap).Sub(now); left > 0 {
		return left
	}
	l.pings, l.lastPing = append(l.pings, now), now
	if err := l.socket.Ping(binary.BigEndian.AppendUint64(nil, l.pongs+uint64(len(l.pings)))); err != nil {
		f.dropLink(err, now)
		return 0
	}
	return gap
}

// ponged takes the answer to a ping, which also stands for those before it.
func (f *follower) ponged(number uint64, now time.Time) {
	l := f.link
	if number <= l.pongs || number > l.pongs+uint64(len(l.pings)) {
		return
	}
	began := l.pings[number-l.pongs-1]
	l.pings, l.pongs, l.trip = l.pings[number-l.pongs:], number, now.Sub(began)
	if f.streaming(now) {
		f.cover(began)
	}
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
	if e.seq > s.at.Seq && !l.checked.IsZero() {
		s.stalled = false
	}
	// While /export refuses, an operation that was made just now shows that the stream is current.
	placed := len(l.toReread) == 0 && (l.rereads || !l.checked.IsZero())
	if made := time.UnixMilli(e.millis); s.failures > 0 && placed && made.After(l.opened) && now.Sub(made).Abs() < checkGap {
		l.checked = now
	}
	f.take(e)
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
			if len(message) == 8 {
				f.send(ctx, func(now time.Time) { f.ponged(binary.BigEndian.Uint64(message), now) })
			}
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
	if len(l.pings) > 0 {
		f.owe(l.unanswered())
	}
	if l.socket != nil && now.Sub(l.opened) > redialGap.Most {
		f.redials, f.poll.began = 0, time.Time{} // those who wait for its pongs get a poll at once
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
