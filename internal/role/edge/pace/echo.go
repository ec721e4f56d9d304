package pace

import (
	"cmp"
	"time"
)

const (
	// A ping follows each pingBytes, which makes its cost small beside theirs, or a thirty-second of that after seldomPing.
	pingBytes             = 1 << 20
	oftenPing, seldomPing = 100 * time.Millisecond, time.Second
	// A consumer whose pong is later than this is pinged often, whatever its bytes.
	lateEcho = 30 * time.Millisecond
	mostOpen = 32
)

// echo times pings that go between the events. Buffers on the way hold up to tens of megabytes,
// so only a pong shows how long events wait once they are written.
type echo struct {
	open     []time.Time // when the unanswered pings were sent
	number   byte        // of the last ping
	pinged   time.Time
	bytes    int           // since then
	quickest time.Duration // 0 until the first pong
	last     time.Duration // beyond that
	answered time.Time
}

// sent takes a write, and reports whether a ping is to follow it.
func (e *echo) sent(bytes int, now time.Time) bool {
	e.bytes += bytes
	since := now.Sub(e.pinged)
	due := e.bytes >= pingBytes || e.bytes >= pingBytes/32 && (since >= seldomPing || e.unread(now) > lateEcho)
	if !due || since < oftenPing || len(e.open) == mostOpen {
		return false
	}
	e.open, e.number, e.pinged, e.bytes = append(e.open, now), e.number+1, now, 0
	return true
}

// pong answers the earlier pings too, as RFC 6455 allows.
func (e *echo) pong(number byte, now time.Time) {
	if i := len(e.open) - 1 - int(e.number-number); i >= 0 {
		trip := max(now.Sub(e.open[i]), time.Nanosecond)
		e.quickest = min(cmp.Or(e.quickest, trip), trip)
		e.open, e.last, e.answered = e.open[i+1:], trip-e.quickest, now
	}
}

// unread is how long written events wait to be read, or 0 for a consumer that has answered no ping.
func (e *echo) unread(now time.Time) (wait time.Duration) {
	if now.Sub(e.answered) < 2*oftenPing {
		wait = e.last
	}
	if len(e.open) > 0 && e.quickest > 0 {
		wait = max(wait, now.Sub(e.open[0])-e.quickest)
	}
	return wait
}
