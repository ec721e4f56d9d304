package flow

import "time"

// Shelve charges for a frame that is set aside, and reports whether it may be stored.
// It may only within half of the host's share of the disk, so that such frames never make its valid events wait.
// The charge decays as events leave the stores, which these do not, so what is shelved already counts in full.
func (q *Queue) Shelve(l *Lane, bytes int, shelved int64, now time.Time) bool {
	p := &q.pressure
	fits := max(l.diskUse(p, now).Charge(p.lifetimes()), shelved)+int64(bytes) <= min(p.Disk.LimitFor(l.disk), p.domainLimit(l))/2
	if fits {
		l.Store(bytes)
	}
	return fits
}
