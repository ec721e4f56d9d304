package parcel

import "time"

const (
	// TopRate, in bytes a second, leaves room on fast disks and links.
	TopRate = 256 << 20
	// burstTime is about the longest that live events wait behind a transfer.
	burstTime = 8 * time.Millisecond
	// With leastBurst, a transfer outruns the log however busy its ends are.
	leastBurst, mostBurst = 512 << 10, 8 << 20
)

// Pace has files fetched in short bursts, with as much time between them. So a transfer takes
// at most half of whatever is slowest: the source's disk, the link or the receiver's disk.
type Pace struct{ burst int64 }

// Burst is how many bytes to ask for next.
func (p *Pace) Burst() int64 { return max(p.burst, leastBurst) }

// Rest takes how long a burst's first bytes were awaited, and how long it then took to arrive and be written.
func (p *Pace) Rest(bytes int64, awaited, busy time.Duration) time.Duration {
	if busy > burstTime {
		p.burst = p.Burst() / 5 * 4
	} else if bytes == p.Burst() {
		p.burst = min(bytes/4*5, mostBurst)
	}
	return max(0, busy-awaited, time.Duration(bytes)*time.Second/TopRate-awaited-busy)
}
