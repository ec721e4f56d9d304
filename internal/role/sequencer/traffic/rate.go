package traffic

import (
	"math"
	"math/bits"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// rateMemory evens out the hours of a day, and rateKnownAfter the seconds.
	rateMemory, rateKnownAfter = 24 * time.Hour, 20 * time.Second
	// A burst is over two classes above the median, and is never below 128 events a second.
	burstClasses, quietClass = 2, 7
)

// liveRate sorts time into classes, by the bits of its rate of events.
type liveRate [bits.UintSize + 1]struct{ events, seconds, read, readBytes float64 }

// add passes over a time that was mostly backlog, since the live events of those hosts are not read then.
// It counts what got a seq, since a refusal is reported long after its event was read.
func (r *liveRate) add(t model.Traffic, sequenced int64, elapsed time.Duration) {
	if 2*t.Late > t.Events || elapsed <= 0 {
		return
	}
	kept, live := math.Exp(-elapsed.Seconds()/rateMemory.Seconds()), float64(max(sequenced-t.Late, 0))
	for i := range r {
		r[i].events, r[i].seconds, r[i].read, r[i].readBytes = r[i].events*kept, r[i].seconds*kept, r[i].read*kept, r[i].readBytes*kept
	}
	class := &r[bits.Len(uint(live/elapsed.Seconds()))]
	class.events += live
	class.read += float64(t.Events)
	class.readBytes += float64(t.Bytes)
	class.seconds += elapsed.Seconds()
}

// mean leaves bursts out, such as a backlog that is too young to be late.
func (r *liveRate) mean() (_ control.LiveRate, known bool) {
	var total, read, readBytes float64
	for _, class := range r {
		total, read, readBytes = total+class.seconds, read+class.read, readBytes+class.readBytes
	}
	if total < rateKnownAfter.Seconds() {
		return control.LiveRate{}, false
	}
	var events, seconds float64
	median := 0
	for i, class := range r {
		if seconds < total/2 {
			median = i
		} else if i > max(median+burstClasses, quietClass) {
			break
		}
		events, seconds = events+class.events, seconds+class.seconds
	}
	return control.LiveRate{Events: events / seconds, Bytes: events / seconds * math.Round(readBytes/max(read, 1))}, true
}
