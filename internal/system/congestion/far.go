package congestion

import (
	"syscall"
	"time"
)

// farAway is the least round trip of a peer outside the site.
const farAway = 20 * time.Millisecond

// Suit gives BBR to a connection whose shortest round trip shows a distant peer, whatever its address. The
// algorithms that slow down for each lost packet carry under 1 MB/s over 150 ms with a loss of 0.1%.
func Suit(socket syscall.RawConn, shortestRoundTrip time.Duration) {
	if shortestRoundTrip >= farAway {
		swap(socket, "bbr")
	}
}
