package flow

import "time"

// HasSpareRoom reports whether a host has used less than half its share of the stores' room. Only
// so far may anything but its events be stored for it, so that those never wait on that account.
func (q *Queue) HasSpareRoom(l *Lane, now time.Time) bool {
	p := &q.pressure
	return l.diskUse(p, now).Charge(p.lifetimes())+int64(l.pending) <= p.Disk.LimitFor(l.disk)/2
}

// Store charges the host for bytes on the stores.
func (l *Lane) Store(bytes int) {
	l.disk.Bytes += int64(bytes)
	l.disk.Recent += int64(bytes)
}
