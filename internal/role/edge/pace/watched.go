package pace

import "time"

// Watched is the part of a wait during which the process ran. A stall of its own says nothing about what it waits for.
type Watched struct {
	length time.Duration
	looked time.Time
}

// Observe takes how long the wait has lasted, and the most that counts between two looks.
func (w *Watched) Observe(now time.Time, waited, mostGap time.Duration) time.Duration {
	w.length, w.looked = min(waited, w.length+min(now.Sub(w.looked), mostGap)), now
	return w.length
}
