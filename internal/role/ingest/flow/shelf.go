package flow

import "time"

// Shelve charges for a frame that is set aside, and reports whether it may be stored.
// It may only within half of the host's share of the disk, so that such frames never make its valid events wait.
func (q *Queue) Shelve(l *Lane, bytes int, now time.Time) bool {
	p := &q.pressure
	fits := l.diskUse(p, now).Charge(p.lifetimes())+int64(bytes) <= min(p.Disk.LimitFor(l.disk), p.domainLimit(l))/2
	if fits {
		l.Store(bytes)
	}
	return fits
}
