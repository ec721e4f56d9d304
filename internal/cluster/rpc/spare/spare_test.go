package spare

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	ms = time.Millisecond
	mb = 1e6
	// TCP times one round trip for so many bytes.
	ackBytes = 18_000
)

// link is one queue of at most 50 ms, which the feed fills whatever becomes of it. Rates are in bytes a second.
type link struct {
	capacity, feed   float64
	distance, jitter time.Duration
	// The link stands still for this part of the time, for 5 to 35 ms at once, as when its machine lacks a core.
	stalled float64
	stall   time.Duration // what is left of one
	foreign time.Duration // a queue that is not on the way of the senders' bytes
	senders []*sender
	queued  float64
	random  *rand.Rand
}

// sender always has more to send, on one connection for each weight. With no limit, each sends at the link's own speed.
type sender struct {
	Budget
	paths   []Path
	rates   []uint32
	unacked []float64
	got     []float64
}

func newLink(capacity, feed float64, weights ...[]int) *link {
	l := &link{capacity: capacity, feed: feed, distance: ms / 10, random: rand.New(rand.NewPCG(1, 2))}
	for _, some := range weights {
		s := &sender{unacked: make([]float64, len(some)), got: make([]float64, len(some))}
		for _, weight := range some {
			s.paths, s.rates = append(s.paths, Path{Weight: weight, Waiting: true}), append(s.rates, Unlimited)
		}
		l.senders = append(l.senders, s)
	}
	return l
}

// run returns the part of the time in which the queue was full, and what the senders got together.
func (l *link) run(span time.Duration) (late, rate float64) {
	for _, s := range l.senders {
		clear(s.got)
	}
	for now := time.Duration(0); now < span; now += ms {
		offered := l.feed
		for _, s := range l.senders {
			for _, r := range s.rates {
				offered += min(float64(r), l.capacity)
			}
		}
		carried := l.capacity
		if l.stall = max(l.stall-ms, 0); l.stall == 0 && l.stalled > 0 && l.random.Float64() < l.stalled/(1-l.stalled)/20 {
			l.stall = 5*ms + time.Duration(l.random.IntN(31))*ms
		}
		if l.stall > 0 {
			carried = 0
		}
		unbounded := max(l.queued+(offered-carried)/1000, 0)
		l.queued = min(unbounded, l.capacity/20)
		passes, queue := 1-(unbounded-l.queued)*1000/offered, time.Duration(l.queued/l.capacity*float64(time.Second))+l.stall
		if passes < 1 {
			late += ms.Seconds() / span.Seconds()
		}
		for n, s := range l.senders {
			for i := range s.paths {
				bytes := min(float64(s.rates[i]), l.capacity) * passes / 1000
				s.got[i], rate = s.got[i]+bytes/span.Seconds(), rate+bytes/span.Seconds()
				for s.unacked[i] += bytes; s.unacked[i] >= ackBytes; s.unacked[i] -= ackBytes {
					acknowledge(&s.paths[i], l.distance+l.foreign+queue+time.Duration(l.random.Float64()*float64(l.jitter)))
				}
			}
			if (now+ms)%TruceEvery == 0 {
				s.Truce()
			}
			if (now+time.Duration(3*n)*ms)%Interval == 0 {
				feed := int64(l.feed * Interval.Seconds())
				s.rates = s.Step(Interval, feed/int64(len(l.senders)), feed, s.paths)
				for i := range s.paths {
					s.paths[i].Arrived = 0
				}
			}
		}
	}
	return late, rate
}

// acknowledge follows RFC 6298.
func acknowledge(p *Path, trip time.Duration) {
	if p.Shortest == 0 {
		p.Trip, p.Jitter, p.Shortest = trip, trip/2, trip
	}
	p.Jitter += ((p.Trip - trip).Abs() - p.Jitter) / 4
	p.Trip += (trip - p.Trip) / 8
	p.Arrived, p.Shortest = p.Arrived+ackBytes, min(p.Shortest, trip)
}

// shaken gives each connection the round trip of its handshake, on an empty link.
func (l *link) shaken() *link {
	for _, s := range l.senders {
		for i := range s.paths {
			acknowledge(&s.paths[i], l.distance)
		}
	}
	return l
}

func copiers(count int) (weights [][]int) {
	for range count {
		weights = append(weights, []int{1})
	}
	return weights
}

func TestSendersTakeWhatTheFeedLeavesAndKeepTheQueueShort(t *testing.T) {
	for _, capacity := range []float64{24 * mb, 240 * mb, 1200 * mb} {
		for _, count := range []int{1, 6} {
			for _, used := range []float64{0, .5, .8} {
				l := newLink(capacity, used*capacity, copiers(count)...).shaken()
				l.run(time.Second)
				late, rate := l.run(5 * time.Second)
				require.Less(t, late, .05, "%d senders, %v of %v", count, used, capacity)
				require.Greater(t, rate, .9*(capacity-l.feed), "%d senders, %v of %v", count, used, capacity)
			}
		}
	}
}

func TestSendersFollowAFeedThatGrowsAndShrinks(t *testing.T) {
	l := newLink(100*mb, 20*mb, copiers(4)...).shaken()
	l.run(time.Second)
	l.feed = 95 * mb
	l.run(time.Second)
	late, _ := l.run(2 * time.Second)
	require.Less(t, late, .05)
	l.feed = 20 * mb
	l.run(1500 * ms)
	_, rate := l.run(time.Second)
	require.Greater(t, rate, 70*mb)
}

func TestDistanceAndJitterAreNoQueue(t *testing.T) {
	for _, way := range [][2]time.Duration{{150 * ms, 0}, {150 * ms, 100 * ms}, {30 * ms, 60 * ms}, {ms, 10 * ms}} {
		l := newLink(100*mb, 0, copiers(1)...)
		l.distance, l.jitter = way[0], way[1]
		_, rate := l.shaken().run(20 * time.Second)
		require.Greater(t, rate, 95*mb, way)
	}
}

func TestWeightsDivideALinkThatIsNearlyFull(t *testing.T) {
	for name, weights := range map[string][][]int{"one sender": {{3, 1}}, "two senders": {{3}, {1}}} {
		l := newLink(24*mb, 21*mb, weights...).shaken()
		l.run(2 * time.Second)
		_, rate := l.run(10 * time.Second)
		require.InDelta(t, .75, l.senders[0].got[0]/rate, .15, name)
	}
}

func TestAFeedThatFillsTheLinkForGoodComesToYield(t *testing.T) {
	l := newLink(240*mb, 240*mb, copiers(4)...).shaken()
	l.run(time.Second)
	_, rate := l.run(5 * time.Second)
	require.Less(t, rate, l.feed/50)
	l.run(patience)
	_, rate = l.run(5 * time.Second)
	require.InDelta(t, 1./(owedPart+1), rate/l.capacity, .02)

	// It is not made to yield after that, if it leaves enough.
	l.feed = 160 * mb
	l.run(time.Second)
	late, _ := l.run(5 * time.Second)
	require.Less(t, late, .02)
}

// At the least rate, two packets of 64 KB are acknowledged in a second.
func TestARateRecoversSoonWhereThePacketsAreLarge(t *testing.T) {
	const packets = 128 << 10
	b, rate := Budget{rate: leastRate}, float64(leastRate)
	var took time.Duration
	for rate < 50*mb {
		gap := max(time.Duration(packets/rate*float64(time.Second)), Interval)
		rate, took = float64(b.Step(gap, 0, 0, []Path{{Weight: 1, Arrived: packets, Waiting: true, Trip: ms / 10, Shortest: ms / 10}})[0]), took+gap
	}
	require.Less(t, took, 3*time.Second)
}

// A route that has grown longer looks the same.
func TestAQueueThatHoldsOnlyTheAcknowledgementsStopsNothing(t *testing.T) {
	for _, queue := range []time.Duration{10 * ms, 70 * ms} {
		l := newLink(50*mb, 2*mb, copiers(3)...).shaken()
		l.foreign = queue
		_, rate := l.run(time.Minute)
		require.Greater(t, rate, .85*(l.capacity-l.feed), queue)

		l.foreign = 0
		l.run(TruceEvery + time.Second)
		late, _ := l.run(5 * time.Second)
		require.Less(t, late, .05, "the senders yield again")
	}
}

func TestAQueueThatTheFeedMakesIsSeldomTested(t *testing.T) {
	l := newLink(24*mb, 24*mb, copiers(4)...).shaken()
	l.run(time.Second)
	_, rate := l.run(time.Minute)
	require.Less(t, rate, l.feed/20)
}

func TestALinkThatStallsNowAndThenIsStillUsed(t *testing.T) {
	for _, count := range []int{1, 6} {
		l := newLink(360*mb, 150*mb, copiers(count)...).shaken()
		l.stalled = .15
		late, rate := l.run(20 * time.Second)
		require.Greater(t, rate, .8*(.85*l.capacity-l.feed), count)
		require.Less(t, late, .05, count)
	}
}

func TestHistoryGoesBeforeOtherSendersCopiesAndStopsNone(t *testing.T) {
	for _, stalled := range []float64{0, .15} {
		l := newLink(360*mb, 180*mb, append([][]int{{8}}, copiers(5)...)...).shaken()
		l.stalled = stalled
		l.run(2 * time.Second)
		late, rate := l.run(10 * time.Second)
		require.Greater(t, l.senders[0].got[0], rate/2, stalled)
		require.Greater(t, l.senders[1].got[0], mb, stalled)
		require.Less(t, late, .05, stalled)
	}
}
