package pace

import "time"

const (
	// An edge is late at lateEdge. A drain is held only at a longer delay, so it cannot hide that one edge has a crowd.
	lateEdge = 100 * time.Millisecond
	// It must have been late for shedNotice longer than it has been prompt, so that a hiccup moves nobody.
	shedNotice = 300 * time.Millisecond
	// Its overload is over once it has been prompt for shedCalm.
	shedCalm = 10 * time.Second
	// Consumers go at a rate that would clear the surplus in shedSpan. All at once they would swamp the next edge.
	shedSpan = time.Second
	// Nobody goes for shedRespite after an election. The events of its pause are old already, and a move would add to that.
	shedRespite = 3 * time.Second
)

// Shedder decides which consumers an edge sends elsewhere: one that is late, and over a tenth above its share, gives up its surplus.
// The zero value is ready.
type Shedder struct {
	looked          time.Time
	overdue         time.Duration // the time for which the edge has been late, less that for which it has been prompt
	began, lastLate time.Time     // of the overload
	term            uint64
	elected         time.Time
}

// NoteTerm takes the term of the last leader that the edge has heard, or 0.
func (s *Shedder) NoteTerm(now time.Time, term uint64) {
	if s.term != 0 && term > s.term {
		s.elected = now
	}
	s.term = max(s.term, term)
}

// Observe takes how late the edge is, the weight of its consumers, and its share of the cluster's, or 0 if that is unknown.
func (s *Shedder) Observe(now time.Time, late time.Duration, weight, share int) Quota {
	elapsed := min(now.Sub(s.looked), shedNotice/2) // one stall of the edge is a hiccup too
	s.looked = now
	if late < lateEdge {
		s.overdue = max(s.overdue-elapsed, 0)
		return Quota{}
	}
	if now.Sub(s.lastLate) > shedCalm {
		s.began = now
	}
	s.lastLate, s.overdue = now, min(s.overdue+elapsed, 2*shedNotice)
	if s.overdue < shedNotice || share == 0 || 10*weight <= 11*share || now.Sub(s.elected) < shedRespite {
		return Quota{}
	}
	surplus := weight - share
	due := int(time.Duration(surplus) * elapsed / shedSpan)
	return Quota{due: max(due, 1), surplus: surplus, before: s.began.Add(now.Sub(s.began) / 2)}
}

// Quota is the weight that an edge gives up now. The zero value takes nobody.
type Quota struct {
	due, surplus int
	before       time.Time
}

// Open reports whether the quota may take another consumer.
func (q *Quota) Open() bool { return q.due > 0 }

// Take reports whether a consumer is to go, given when it connected. It must have stayed
// for half of the overload, so one that knows no other edge is closed ever more seldom.
func (q *Quota) Take(weight int, since time.Time) bool {
	if !q.Open() || weight > q.surplus || !since.Before(q.before) {
		return false
	}
	q.due, q.surplus = q.due-weight, q.surplus-weight
	return true
}
