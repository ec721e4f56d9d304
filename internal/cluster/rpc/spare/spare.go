// Package spare decides how fast a node may send another the bytes that can wait, such as copies and history.
// They get what the feed leaves of both nodes' links. A queue on either one lengthens the round trip, so the
// sender needs to be told nothing. It does no I/O (journal/what-the-feed-leaves.md).
package spare

import (
	"cmp"
	"math"
	"time"
)

// Interval is how often to take a Step while there is something to send.
const Interval = 20 * time.Millisecond

// Memory is how long a limit outlasts the last bytes. Take one more step then.
const Memory = 30 * time.Second

// Unlimited is the rate until a queue has been seen, and again once it has long been gone.
const Unlimited = math.MaxUint32

const (
	// A round trip may double, and grow by so much more, before that counts as a queue. Each unit of weight adds perWeight,
	// so the lighter of two senders yields first.
	tolerance, perWeight = 5 * time.Millisecond, 300 * time.Microsecond
	// A queue may be that of a burst, or of a machine that has lost its core for a moment. So only this much of a fall lasts beyond it.
	lastingFall = 0.94
	// For each unit of weight a sender may keep so many bytes in the queue. So no sender crowds out another, and the least spare goes by weight.
	queuedBytes = 4 << 10
	// leastRate, in bytes a second on each connection, ends any read in time.
	leastRate = 128 << 10
	// The round trip tells of a change some steps late, so one step changes the rate by no more than this.
	// It only creeps up while the round trip is long, even if that may be jitter.
	rise, creep, fall = 1.08, 1.02, 0.7
	// After a gap, the rate rises as in so many steps.
	mostSteps = 10
	// A feed that fills a link for good must yield too. Over patience, the least rate grows to one part in
	// owedPart of the other bytes between the two nodes, which are averaged over othersMemory.
	patience, owedPart, othersMemory = 5 * time.Minute, 4, time.Second
)

// Path is what one connection has shown since the last step.
type Path struct {
	Weight  int
	Arrived int64 // bytes that the peer has acknowledged
	Waiting bool  // more are yet to be sent
	// Trip is the recent round trip, Jitter its mean deviation, and Shortest the least in some minutes.
	Trip, Jitter, Shortest time.Duration
}

// queue is the part of the round trip that every packet waits. Jitter, and an acknowledgement that was put off, come and go.
func (p Path) queue() time.Duration {
	return p.Trip - 2*p.Jitter - 2*p.Shortest - tolerance - time.Duration(p.Weight)*perWeight
}

func (p Path) busy() bool { return p.Waiting || p.Arrived > 0 }

// Budget is that for one peer. The zero value is ready.
type Budget struct {
	rate, others, feed float64       // bytes a second; the rate is 0 for none
	unheard            time.Duration // since anything arrived
	held               time.Duration // for how long it has had less than it is owed, lately
	resumed            float64       // the rate once the queue has gone
	contest            contest
}

// Step takes the time since the last one, and the bytes that did not yield meanwhile, either way: those with
// this peer, and with all. It returns each path's rate.
func (b *Budget) Step(elapsed time.Duration, others, feed int64, paths []Path) []uint32 {
	weight := min(elapsed.Seconds()/othersMemory.Seconds(), 1)
	b.others += (float64(others)/elapsed.Seconds() - b.others) * weight
	b.feed += (float64(feed)/elapsed.Seconds() - b.feed) * weight
	b.unheard += elapsed
	all := join(paths)
	if !all.Waiting && b.unheard >= Memory {
		*b = Budget{}
	} else if all.Arrived > 0 { // or else the round trip is an old one
		if b.contest.note(all, b.unheard, b.feed) {
			b.rate, b.resumed = 0, 0
		} else {
			b.adjust(all)
		}
		b.unheard = 0
	}
	rates := make([]uint32, len(paths))
	for i, p := range paths {
		among := all.Weight
		if !p.busy() {
			among += p.Weight
		}
		if rates[i] = Unlimited; b.rate > 0 {
			rates[i] = uint32(max(b.rate*float64(p.Weight)/float64(among), leastRate))
		}
	}
	return rates
}

// Limits reports whether the last step has left a limit.
func (b *Budget) Limits() bool { return b.rate > 0 }

// join makes one path of those that are busy, with the shortest queue that any has just seen.
func join(paths []Path) (all Path) {
	for _, p := range paths {
		if p.Arrived > 0 && (all.Arrived == 0 || p.Trip-2*p.Jitter < all.Trip-2*all.Jitter) {
			all.Trip, all.Jitter, all.Shortest = p.Trip, p.Jitter, p.Shortest
		}
		if p.busy() {
			all.Weight, all.Arrived, all.Waiting = all.Weight+p.Weight, all.Arrived+p.Arrived, all.Waiting || p.Waiting
		}
	}
	return all
}

func (b *Budget) adjust(p Path) {
	fair := math.Inf(1)
	if p.queue() > 0 {
		fair = float64(p.Weight*queuedBytes) / p.queue().Seconds()
	}
	owed := b.others / owedPart
	if p.Waiting && fair < owed {
		b.held = min(b.held+min(b.unheard, time.Second), patience)
	} else {
		b.held = max(b.held-b.unheard, 0)
	}
	goal := max(fair, leastRate, owed*b.held.Seconds()/patience.Seconds())
	// A distant peer tells of a step only after a round trip, and a slow connection only with each packet.
	steps := min(b.unheard.Seconds()/max(p.Shortest, Interval).Seconds(), mostSteps)
	if p.queue() <= 0 {
		b.rate, b.resumed = max(b.rate, b.resumed), 0
	}
	switch {
	case p.queue() > 0 && (b.rate == 0 || goal < b.rate):
		from := cmp.Or(b.rate, Unlimited)
		if p.Waiting || b.rate == 0 { // it may be far above what the link takes
			from = min(from, 2*float64(p.Arrived)/Interval.Seconds())
		}
		b.resumed = cmp.Or(b.resumed, from) * math.Pow(lastingFall, min(steps, 1))
		b.rate = max(goal, from*math.Pow(fall, min(steps, 1)))
	case !p.Waiting: // a rate that is not used proves nothing
	case p.queue()+2*p.Jitter > 0:
		b.rate = min(goal, b.rate*math.Pow(creep, steps))
	default:
		b.rate *= math.Pow(rise, steps)
	}
	if b.rate >= Unlimited {
		b.rate = 0
	}
}
