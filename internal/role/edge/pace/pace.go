// Package pace holds the edge's decisions about time: when to write, who is too
// slow, and how far the feed lags. It does no I/O and reads no clock.
package pace

import "time"

const (
	pausePerConsumer = 70 * time.Microsecond
	minPause         = time.Millisecond
	maxPause         = 40 * time.Millisecond
)

// Pause is the least time between writes to a consumer that is at the head. A
// write costs about as much as copying 100 KB, so this holds an edge to some
// 15,000 writes a second. A few consumers are never delayed.
func Pause(consumers int) time.Duration {
	if pause := time.Duration(consumers) * pausePerConsumer; pause >= minPause {
		return min(pause, maxPause)
	}
	return 0
}

// RecordsPause is Pause for the records feed. Its writes are a tenth of the size or less,
// so nearly all their cost is that of the call and the packet.
func RecordsPause(pause time.Duration) time.Duration {
	const stretch, longest = 4, 25 * time.Millisecond
	return max(pause, min(stretch*pause, longest))
}

// SmallPause is Pause after a write of a few messages, which costs a packet each way for next to no bytes.
func SmallPause(consumers int) time.Duration { return min(2*Pause(consumers), maxPause) }

// Patience says when a consumer is too slow.
type Patience struct {
	Stall time.Duration // for which it may take no bytes
	Slip  time.Duration // by which it may fall back from its best lag
}

// Heft takes a write, and how long after the last it came. It is the most bytes that the consumer has lately had in one pause.
// A wide one has small writes too. And a narrow one's grow while it is late, when a crowd can least afford to count as wide.
func Heft(before, bytes int, gap time.Duration) int {
	return max(int(time.Duration(bytes)*maxPause/max(gap, maxPause)), before*3/4)
}
