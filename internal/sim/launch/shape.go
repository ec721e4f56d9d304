package launch

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	lossDelay, lossJitter = 50 * time.Millisecond, 30 * time.Millisecond
	lossShare             = 0.05
	// A lost packet costs a round trip if others follow it, and otherwise a timeout.
	retransmitTimeout = 200 * time.Millisecond
	// segment is a packet on loopback. At this loss TCP keeps about inFlight of them on their way.
	segment  = 64 << 10
	inFlight = 5
	// longWay is how many reads a link that is only long has on their way at most.
	longWay = 256
)

// onTheWire adds the headers of TCP and IP to a write, for packets of 1,500 bytes.
func onTheWire(size int) int {
	const headers, payload = 52, 1448
	return size + headers*((size+payload-1)/payload)
}

// lossyArrival is when a packet that is sent now arrives over a long and lossy link.
func lossyArrival(now time.Time, size int) time.Time {
	trip := lossDelay + rand.N(lossJitter)
	arrival := now.Add(trip)
	for timeout := retransmitTimeout; rand.Float64() < lossShare; timeout *= 2 {
		if size == segment && timeout == retransmitTimeout {
			arrival = arrival.Add(trip)
		} else {
			arrival = arrival.Add(timeout + trip)
		}
	}
	return arrival
}

// queue serves one thing at a time, in the order of arrival. It is safe for concurrent use.
type queue struct {
	mu   sync.Mutex
	free time.Time
}

// join returns when something that arrives now, and takes so long, is done.
func (q *queue) join(now time.Time, takes time.Duration) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.free.Before(now) {
		q.free = now
	}
	q.free = q.free.Add(takes)
	return q.free
}
