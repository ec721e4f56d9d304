package pace

import "time"

const (
	// An edge is late beyond lateEdge. A drain is held only at a longer delay, so it cannot hide that one edge has a crowd.
	lateEdge = 100 * time.Millisecond
	// A move costs a handshake and a replay, so the lateness must first add up to a second of moveCost. Then a hiccup moves nobody.
	moveCost = 400 * time.Millisecond
	// One stall is a hiccup too, so a look counts for at most longestLook, and for a delay of mostLate.
	longestLook, mostLate = 150 * time.Millisecond, 1100 * time.Millisecond
	// Its overload is over once it has been prompt, or within its share, for shedCalm.
	shedCalm = 10 * time.Second
	// Consumers go at a rate that would clear the surplus in shedSpan. All at once they would swamp the next edge.
	shedSpan = time.Second
	// Nobody goes for shedRespite after an election. The events of its pause are old already, and a move would add to that.
	shedRespite = 3 * time.Second
	// Where events come in bursts, most looks fall between two and see no delay, while the slowest burst holds a drain.
	// So after one that took slowBurst, the edge counts as burstLate until two more have come.
	slowBurst, burstLate = 300 * time.Millisecond, 2 * lateEdge
)

// Shedder decides which consumers an edge sends elsewhere: one that is late, and over a tenth above its share, gives up its surplus.
// The zero value is ready.
type Shedder struct {
	looked          time.Time
	harm            time.Duration // the delay beyond lateEdge, summed by the second
	began, lastLate time.Time     // of the overload
	term            uint64
	elected         time.Time
	gathering       time.Duration
	lateUntil       time.Time // for a slow burst
	part            float64   // the node's share of all work
	lowered         time.Time
}

// NoteGathering takes how long events are gathered for each burst, or 0 if they come evenly.
func (s *Shedder) NoteGathering(gathering time.Duration) { s.gathering = gathering }

// NoteTerm takes the term of the last leader that the edge has heard, or 0.
func (s *Shedder) NoteTerm(now time.Time, term uint64) {
	if s.term != 0 && term > s.term {
		s.elected = now
	}
	s.term = max(s.term, term)
}

// NotePart takes the node's share of all work. When that falls, the leader has seen a lasting queue, and others that have room.
// So for a while the edge waits for no more proof.
func (s *Shedder) NotePart(now time.Time, part float64) {
	if part < s.part {
		s.lowered = now
	}
	s.part = part
}

// Observe takes how late the edge is, the weight of its consumers, and its share of the cluster's, or 0 if that is unknown.
func (s *Shedder) Observe(now time.Time, late time.Duration, weight, share int) Quota {
	if late >= slowBurst {
		s.lateUntil = now.Add(2 * s.gathering)
	} else if now.Before(s.lateUntil) {
		late = max(late, burstLate)
	}
	elapsed := min(now.Sub(s.looked), longestLook)
	added := time.Duration(float64(min(late, mostLate)-lateEdge) * elapsed.Seconds())
	s.looked, s.harm = now, min(max(s.harm+added, 0), moveCost*5/4)
	if late < lateEdge || share == 0 || 10*weight <= 11*share {
		return Quota{}
	}
	if now.Sub(s.lastLate) > shedCalm {
		s.began = now
	}
	s.lastLate = now
	if now.Sub(s.lowered) > shedSpan && (s.harm < moveCost || now.Sub(s.elected) < shedRespite) {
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
