// Package window bounds the bytes between their admission and the live consumers.
//
// The consumers' delay is an acknowledgement: they have all that got its seq before so long ago. Bulk may enter
// only while the unacknowledged bytes fit a fixed time at the rate that was lately acknowledged. So it adds at most
// that time to any event's way, times a sudden fall in what the consumers can take. Without reports nothing is
// acknowledged, and the window shuts. Assured bytes never wait for it, but they fill it too, so bulk yields to them.
//
// Each sender has its own Window. They need not know of each other, since all that they do is in proportion.
// It does no I/O, reads no clock, and is not safe for concurrent use.
package window

import (
	"cmp"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const ms = time.Millisecond

const (
	// Interval is how often a window is to hear a report.
	Interval = 50 * ms
	// pollGap is the usual time between paced polls of the directory.
	pollGap = 800 * ms
	// hearing is how long a delay takes to show in a report.
	hearing = 250 * ms
	// A trip to a seq that takes over longestTrip is a stall, for which the window does not grow.
	longestTrip = 2 * time.Second
	// Rates are measured over span.
	span = 500 * ms
	// A rate that was acknowledged counts for half after calmMemory, or after queuedMemory while the window is full.
	calmMemory, queuedMemory = 10 * time.Second, 1500 * ms
	// Nothing can measure a rate that has not been tried. The edges are taken to send untried bytes a second, or untriedBurst at once.
	untried, untriedBurst = 3e8, 28e6
	// After a queue that guess counts for next to nothing, and then for twice as much in each trustDoubles, until trustReturns.
	trustDoubles, trustReturns = 500 * ms, 4 * time.Second
	// Consumers that take a burst quickly count as up to mostLeap times as quick as its rate.
	// Their buffers may hide unseenDelay of it.
	mostLeap, unseenDelay = 4, 200 * ms
	// leastRate adds a little to every sender's window, which evens out their shares.
	leastRate = 2e6
	// A delay of up to mostStanding that lasts for standsAfter with no bulk is distance, and no queue.
	mostStanding, standsAfter = 400 * ms, time.Second
	// What the window lets in adds up for at most smoothing while nobody takes it.
	smoothing = 200 * ms
)

// Gathering is how long the events are gathered that get their seqs at once.
func Gathering(paced bool) time.Duration {
	if paced {
		return pollGap
	}
	return 0
}

// Report is what a sender knows of the consumers.
type Report struct {
	model.Following
	// Age is how long ago the leader was last heard.
	Age time.Duration
	// Senders share the consumers.
	Senders int
	// Paced is set while events come in bursts, each of which the consumers only need to read before the next.
	Paced bool
	// Shut holds back all that can wait, whatever is acknowledged.
	Shut bool
}

func (r *Report) fanout() int { return max(cmp.Or(r.Fanout, r.Consumers), 1) }

func (r *Report) senders() float64 { return float64(max(r.Senders, 1)) }

// guess is the bytes a second that a sender may try on so many consumers that want them all.
func (r *Report) guess(consumers int) float64 {
	rate := untried / float64(consumers) / r.senders()
	if r.Paced {
		return min(rate, untriedBurst/pollGap.Seconds())
	}
	return rate
}

// Window is one sender's. The zero value is ready, and shut until it hears a report.
type Window struct {
	totals
	trip     time.Duration // the longest since the last report
	ledger   ledger
	fanout   int
	bulk     time.Time // when more than a trickle last entered
	refilled time.Time
	gates    [Classes]gate
}

// gate is the window as one class sees it.
type gate struct {
	acknowledged float64 // bytes, ever
	rate         float64 // bytes a second
	// The consumers last had a queue at queued, and one that bulk may have made at overfilled.
	queued, overfilled time.Time
	standing           time.Duration
	size               float64
	ceiling            ceiling
	// The size is let in evenly over a round trip, at pace. Left is what has added up.
	pace, trickle, left float64
}

// Enter counts bytes of any kind that are on their way to the consumers, or takes back some that came to nothing.
func (w *Window) Enter(bytes int) { w.entered += float64(bytes) }

// Sequenced counts entered bytes that have got their seqs.
func (w *Window) Sequenced(bytes int) { w.sequenced += float64(bytes) }

// Trip takes how long some bytes took from entering to their seqs.
func (w *Window) Trip(took time.Duration) {
	if took <= longestTrip {
		w.trip = max(w.trip, took)
	}
}

// Hear takes the newest report, about once in each Interval.
func (w *Window) Hear(r Report, now time.Time) {
	elapsed := min(now.Sub(w.ledger.last().at), remembered)
	w.ledger.add(w.totals, w.trip, r, now)
	w.trip = 0
	// Paced polls may come sooner, and a window that was sized for their usual gap would then be all queue.
	gap := Gathering(r.Paced)
	trip := cmp.Or(w.ledger.longestTrip(span+2*gap), gap)
	way, burst := hearing+trip, min(trip+trip/4, gap)
	// A rate that a few consumers have carried says little of a crowd.
	thinned := min(float64(w.fanout)/float64(r.fanout()), 1)
	w.fanout = r.fanout()
	for c := range Classes {
		g, rule, delay := &w.gates[c], rules[c], w.ledger.longestDelay(c, burst)
		spared := w.ledger.last().marks[c].spared
		if common := delay - spared; common < g.standing || common < mostStanding && now.Sub(w.bulk) > standsAfter && !r.Paced {
			g.standing += time.Duration(float64(common-g.standing) * (1 - halved(elapsed, standsAfter)))
		}
		w.ledger.acknowledge(c, delay, way)
		g.rate *= thinned
		rate, depth := w.reckon(c, r, max(delay-g.standing-spared/2, 0), burst, elapsed), g.standing+rule.depthAfter(burst)+spared

		g.size = rate*(way+depth).Seconds() + leastRate/r.senders()*rule.depth.Seconds()
		// A burst that is read early has raised the rate already, so the time that it leaves must not raise the pace again.
		lasts := max(delay, min(3*delay, readingTime(burst)))
		g.pace = g.size / (way + lasts).Seconds()
		if rule.spareUnless(r.Paced) > 0 {
			if g.ceiling.note(w.ledger.rate(c, provenSpan), thinned, elapsed); now.Sub(g.overfilled) < trustReturns {
				g.pace = min(g.pace, g.ceiling.rate()+leastRate/r.senders())
			}
		}
		g.pace -= w.ledger.assured()
		g.trickle = max(rule.trickle, rule.loneTrickle/float64(max(r.Consumers, 1)))
		if r.Shut && c != Surge {
			g.size, g.trickle = 0, rule.trickle
		}
	}
	w.acknowledge(now)
}

// reckon returns the bytes a second that the consumers of a class can be expected to take. That is
// what they have lately acknowledged, and a guess beyond it while they have no queue.
func (w *Window) reckon(c Class, r Report, queue, burst, elapsed time.Duration) float64 {
	g, rule, now := &w.gates[c], rules[c], w.ledger.last().at
	measured := w.ledger.rate(c, span+burst)
	if queue > max(rule.depth/2, burst*4/5) {
		if g.queued = now; queue > rule.depth && now.Sub(w.bulk) < standsAfter+2*burst {
			g.overfilled = now
		}
		g.rate = measured + (g.rate-measured)*halved(elapsed, queuedMemory)
		return g.rate
	}
	trust := halved(max(trustReturns-now.Sub(g.overfilled), 0), trustDoubles)
	measured *= 1 + (w.leap(c, burst)-1)*trust
	if rule.stranger {
		g.rate = max(measured, g.rate*halved(elapsed, span))
		return max(g.rate, trust*r.guess(max(r.Consumers, leastCrowd)))
	}
	g.rate = max(measured, g.rate*halved(elapsed, calmMemory))
	fanout := r.fanout()
	if r.Paced { // the answer takes four times as long
		fanout *= 4
	}
	return g.rate + trust*r.guess(fanout)*max(1-2*float64(queue)/float64(rule.depthAfter(burst)), 0)
}

// leap is how many times their last bursts the consumers could read. Those were smaller if the polls have only just moved apart.
func (w *Window) leap(c Class, burst time.Duration) float64 {
	earlier := w.ledger.until(w.ledger.last().at.Add(-hearing - burst)).longestTrip(2 * burst)
	gathered := min(burst, cmp.Or(earlier+earlier/4, burst))
	return min(max(float64(gathered)/float64(w.ledger.longestDelay(c, 2*burst)+unseenDelay), 1), mostLeap)
}

// acknowledge reckons that the consumers read on between two reports.
func (w *Window) acknowledge(now time.Time) {
	for c := range Classes {
		w.gates[c].acknowledged = w.ledger.acknowledged(c, min(now.Sub(w.ledger.last().at), Interval))
	}
}

// Rate is the bytes a second at which a class may enter just now.
func (w *Window) Rate(c Class) float64 {
	if w.room(c) <= 0 {
		return w.gates[c].trickle
	}
	return max(w.gates[c].pace, w.gates[c].trickle)
}

func (w *Window) room(c Class) float64 {
	return w.gates[c].size - (w.entered - w.gates[c].acknowledged)
}

// Queued reports whether the consumers of a class have just had a queue.
func (w *Window) Queued(c Class) bool { return w.refilled.Sub(w.gates[c].queued) < trustReturns }

// Size is the most bytes that a class lets be unacknowledged.
func (w *Window) Size(c Class) int { return int(w.gates[c].size) }

// Refill comes before each round of Admits.
func (w *Window) Refill(now time.Time) {
	elapsed := min(now.Sub(w.refilled), smoothing)
	w.acknowledge(now)
	for c := range Classes {
		g, rate := &w.gates[c], w.Rate(c)
		g.left = min(g.left+rate*elapsed.Seconds(), rate*min(smoothing, rules[c].depth).Seconds(), max(w.room(c), g.trickle*smoothing.Seconds()))
	}
	w.refilled = now
}

// Overdraft is the bytes by which a source has overdrawn the window. It pays them off alone, so that others need not wait for its large frame.
type Overdraft float64

// Admits pays off as much of an overdraft as it can, and reports whether the class has room left.
func (w *Window) Admits(c Class, overdraft *Overdraft) bool {
	g := &w.gates[c]
	paid := min(float64(*overdraft), max(g.left, 0))
	*overdraft, g.left = *overdraft-Overdraft(paid), g.left-paid
	return g.left > 0
}

// Spend charges a source for bytes of a class that have entered, and reports whether the class has room left.
func (w *Window) Spend(c Class, bytes int, overdraft *Overdraft) bool {
	*overdraft, w.spent = *overdraft+Overdraft(bytes), w.spent+float64(bytes)
	if w.room(Backlog) > 0 {
		w.bulk = w.refilled
	}
	return w.Admits(c, overdraft)
}

// Refund takes back what Spend has charged, for bytes that came to nothing.
func (w *Window) Refund(c Class, bytes int, overdraft *Overdraft) {
	w.spent -= float64(bytes)
	forgiven := min(*overdraft, Overdraft(bytes))
	*overdraft, w.gates[c].left = *overdraft-forgiven, w.gates[c].left+float64(Overdraft(bytes)-forgiven)
}

// Pass is Enter, Sequenced and Spend, for bytes that get their seqs at once.
func (w *Window) Pass(c Class, bytes int, overdraft *Overdraft) {
	w.Enter(bytes)
	w.Sequenced(bytes)
	w.Spend(c, bytes, overdraft)
}

func halved(elapsed, halfLife time.Duration) float64 {
	return math.Exp2(-float64(elapsed) / float64(halfLife))
}
