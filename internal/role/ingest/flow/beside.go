package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/window"
)

// HasSpareRoom reports whether a host has used less than half its share of the stores' room. Only
// so far may anything but its events be stored for it, so that those never wait on that account.
func (q *Queue) HasSpareRoom(l *Lane, now time.Time) bool {
	p := &q.pressure
	return l.diskUse(p, now).Charge(p.lifetimes())+int64(l.pending) <= min(p.Disk.LimitFor(l.disk), p.domainLimit(l))/2
}

// Store charges the host for bytes on the stores.
func (l *Lane) Store(bytes int) {
	l.disk.Bytes += int64(bytes)
	l.disk.Recent += int64(bytes)
}

// AdmitsPiece reports whether the window has room for a piece of a repository entry.
func (q *Queue) AdmitsPiece(now time.Time) bool {
	q.window.Refill(now)
	return q.window.Admits(window.Entries, &q.pieces)
}

// PassPiece takes the bytes that a piece brings to a consumer.
func (q *Queue) PassPiece(bytes int) { q.window.Pass(window.Entries, bytes, &q.pieces) }
