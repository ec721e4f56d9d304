// Package governor finds how fast a flow may enter the feed: as fast as the live consumers take it.
//
// Their delay says up to which moment they have all that was let in, and so works as an acknowledgement.
// From it come the rate that they have carried, and the queue that is still on its way. The flow gets that
// rate, more while the queue is short, and less while it is long. A report of a queue thus costs what drains
// that queue, however often it is repeated, and the rate is back as soon as it is gone.
//
// Every flow has its own governor. They need not know of each other, since all that they do is in proportion.
// It does no I/O, reads no clock, and is not safe for concurrent use.
package governor

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Tuning suits a governor to how its flow reaches the consumers.
type Tuning struct {
	// target is the queue at which the rate rests, on top of a delay of up to mostBase that the flow does not cause.
	target, mostBase time.Duration
	// hearing is how long bytes take to show in a report, and burst how long they may be gathered on the way.
	hearing, burst time.Duration
	// Rates are measured over span. The queue is brought to the target over settle, and one that exceeds it by stop ends the flow.
	span, settle, stop time.Duration
	// daring is the share by which the flow may always try to exceed what it has carried.
	daring float64
	flows  int
}

const ms = time.Millisecond

// For returns the tuning for events. Paced polls of the directory let those out in
// bursts, and consumers then only need to have read each before the next.
func For(paced bool) Tuning {
	if paced {
		return Tuning{target: 700 * ms, hearing: 1000 * ms, burst: 900 * ms, span: 1600 * ms, settle: 2500 * ms, stop: 2500 * ms, daring: 0.3}
	}
	return Tuning{target: 90 * ms, mostBase: 400 * ms, hearing: 200 * ms, span: 400 * ms, settle: 500 * ms, stop: 500 * ms, daring: 0.3}
}

// Burst is how long consumers may take over events that come together.
func (t Tuning) Burst() time.Duration { return t.burst }

// Among is for one of several flows that may all try a higher rate at once.
func (t Tuning) Among(flows int) Tuning {
	t.flows = flows
	return t
}

// Pressing is for a flow whose end is worth a longer queue. Busy edges delay their consumers well before they are full.
func (t Tuning) Pressing() Tuning {
	t.target = max(t.target, 200*ms)
	return t
}

// Keeping is for a flow that falls behind for good while it is held. That is worse than a long queue or a bold step.
func (t Tuning) Keeping() Tuning {
	if t.target, t.daring = max(t.target, 400*ms), 0.6; t.burst > 0 {
		t.daring = 2 // a burst that is taken quickly shows how much more would fit
	}
	return t
}

// Yielding is for a flow that is to get only what other flows leave. It rises slowly, and stops at the first sign of a queue.
func (t Tuning) Yielding() Tuning {
	t.target, t.stop, t.daring = t.target-60*ms, t.stop-400*ms, 0
	return t
}

const (
	// Interval is the least time between two steps.
	Interval = 40 * ms
	// stride is the most bytes a second that an untried rate may add at the edges, if all consumers want all of it.
	// It limits each step and not the rate.
	stride = 5e8
	// mostRise is the share that may be added to a rate to build the queue.
	mostRise = 0.28
	// A queue stands once a second report has shown it.
	standsAfter = 150 * ms
	// After a queue the stride begins again at leastTrust of its length, and doubles in each trustDoubles.
	leastTrust, trustDoubles = 1.0 / 256, 500 * ms
	// A rate that was carried counts for half after so long: without a queue, and with a short one. A long one disproves it sooner.
	calmMemory, queuedMemory = 10 * time.Second, 2 * time.Second
	// baseMemory is how long a delay must stand by itself to count as no queue.
	baseMemory = time.Second
	// remembered is the longest delay that is told from a longer one.
	remembered = 8 * time.Second
)

// Governor is one flow's. The zero value is ready.
type Governor struct {
	sent     float64 // bytes, ever
	pushed   time.Time
	calm     time.Time // when it last had no queue
	history  history
	carried  float64 // the best rate lately
	base     time.Duration
	distrust float64 // the halvings of the stride
	rate     float64
}

// Sent counts bytes that have been let in, or takes back some that came to nothing.
func (g *Governor) Sent(bytes float64) { g.sent += bytes }

// Pushed notes that the flow is more than it would be at any rate, so that a queue may be of its making.
func (g *Governor) Pushed(now time.Time) { g.pushed = now }

// Rate takes the latest report, and returns the bytes a second that the flow may have in all. It can be 0.
func (g *Governor) Rate(f model.Following, t Tuning, now time.Time) float64 {
	elapsed := now.Sub(g.history.last().at)
	if elapsed < Interval {
		return g.rate
	}
	g.history.add(sample{at: now, sent: g.sent, delay: f.Delay})
	delay := g.history.worstDelay(now.Add(-t.burst))
	answerable := now.Sub(g.pushed) < t.hearing+t.span
	if delay < g.base || !answerable && delay < t.mostBase {
		g.base += time.Duration(float64(delay-g.base) * (1 - halved(elapsed, baseMemory)))
	}
	queue, memory := max(delay-g.base, 0), calmMemory
	if queue <= t.target || !answerable {
		g.calm = now
	}
	if g.distrust = max(g.distrust-float64(elapsed)/float64(trustDoubles), 0); now.Sub(g.calm) > standsAfter {
		g.distrust, memory = -math.Log2(leastTrust), time.Duration(float64(queuedMemory)*min(float64(t.target+t.stop)/float64(2*queue), 1))
	}
	g.carried = max(g.carried*halved(elapsed, memory), g.history.acknowledge(now.Add(-t.hearing-delay+t.burst/2), t.span))

	untried := max(stride/float64(max(f.Consumers, 1)*max(t.flows, 1)), t.daring*g.carried)
	capacity := g.carried + untried*math.Exp2(-g.distrust)*max(1-float64(queue)/float64(t.target), leastTrust)
	// What has been sent since the report will have changed the queue.
	unheard := g.sent - g.history.sentBy(now.Add(-t.hearing))
	expected := max(queue.Seconds()+unheard/capacity-t.hearing.Seconds(), 0)
	change := min((t.target.Seconds()-expected)/t.settle.Seconds(), mostRise, float64(t.target-queue)/float64(t.stop))
	g.rate = capacity * max(1+change, 0)
	return g.rate
}

// Pause is for a flow that goes in lumps. It counts one, and returns how long that takes at the rate, held within bounds.
func (g *Governor) Pause(bytes, least, most float64, f model.Following, t Tuning, now time.Time) time.Duration {
	rate := max(min(g.Rate(f, t, now), most), least)
	g.Sent(bytes)
	g.Pushed(now)
	return time.Duration(bytes / rate * float64(time.Second))
}

func halved(elapsed, halfLife time.Duration) float64 {
	return math.Exp2(-float64(elapsed) / float64(halfLife))
}
