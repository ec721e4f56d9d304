package window

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// crowd is several nodes whose hosts have no end of bytes, before consumers that are one queue.
type crowd struct {
	class            Class
	nodes, consumers int
	capacity, live   float64 // bytes a second
	hearing          time.Duration
	// The reports are late by standing and by up to jitter. About once in hiccups, one edge stands still for a moment.
	standing, jitter, hiccups time.Duration
	// minority makes the queue that of a few consumers, which the leader discounts.
	minority bool
	// changes is how often the capacity moves, by up to a third.
	changes time.Duration
	// busy is the delay that full edges add with no queue, in a backlog's drain.
	busy time.Duration
}

const megabyte = 1e6

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func between(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawCrowd(random *rand.Rand) crowd {
	c := crowd{class: Backlog, nodes: 1 + random.IntN(9), consumers: int(between(random, 20, 10_000)), hearing: seconds(between(random, 0.1, 0.35))}
	c.capacity = between(random, 40, 500) * megabyte
	c.live = c.capacity * between(random, 0.05, 0.45)
	return c
}

// run returns the share of the capacity that was used after the first ten seconds, and the longest queue.
func (c crowd) run(random *rand.Rand) (used float64, worst time.Duration) {
	const tick, rise, length = Interval / 5, 10 * time.Second, time.Minute
	frame := int(c.capacity / 500)
	start, windows, overdrafts := time.Unix(1e9, 0), make([]Window, c.nodes), make([]Overdraft, c.nodes)
	reports := make([]time.Duration, c.hearing/tick)
	var entered []float64 // by each tick
	var sent, arrived, offered, taken, busy float64
	var stalled, resumes time.Duration
	capacity := c.capacity
	for at := tick; at < length; at += tick {
		if c.changes > 0 && at%c.changes == 0 {
			capacity = c.capacity * between(random, 1, 1.5)
		}
		for i := range windows {
			w, now := &windows[i], start.Add(at)
			if at%Interval == 0 {
				w.Hear(Report{Following: model.Following{Consumers: c.consumers, Delay: reports[0]}, Senders: c.nodes}, now)
			}
			live := int(c.live / float64(c.nodes) * tick.Seconds() * between(random, 0.8, 1.25))
			w.Enter(live)
			w.Sequenced(live)
			sent += float64(live)
			for w.Refill(now); at > 2*time.Second && w.Admits(c.class, &overdrafts[i]); sent += float64(frame) {
				w.Pass(c.class, frame, &overdrafts[i])
			}
		}
		entered = append(entered, sent)
		moved := min(sent-arrived, capacity*tick.Seconds())
		if arrived += moved; at > rise {
			offered, taken = offered+capacity*tick.Seconds(), taken+moved
		}
		whole, _ := slices.BinarySearch(entered, arrived+1)
		delay := time.Duration(len(entered)-whole) * tick
		if delay > 0 && whole > 0 {
			delay -= seconds(tick.Seconds() * (arrived - entered[whole-1]) / (entered[whole] - entered[whole-1]))
		}
		if worst = max(worst, delay); c.minority {
			delay = model.Slipping(delay)
		}
		if c.hiccups > 0 && at > resumes && random.Float64() < float64(tick)/float64(c.hiccups) {
			stalled, resumes = at, at+seconds(between(random, 0.1, 0.5))
		}
		if at < resumes {
			delay += at - stalled
		}
		busy += (moved/capacity/tick.Seconds() - busy) / 5
		reports = append(reports[1:], delay+c.standing+seconds(c.busy.Seconds()*busy)+seconds(random.Float64()*c.jitter.Seconds()))
	}
	return taken / offered, worst
}

func TestTheWindowsFillWhatAnyCrowdCanTakeAndKeepItsQueueShort(t *testing.T) {
	const crowds = 24
	for name, want := range map[string]struct {
		vary  func(*crowd)
		worst time.Duration
	}{
		"plain":           {func(*crowd) {}, 300 * ms},
		"jitter":          {func(c *crowd) { c.jitter = 120 * ms }, 300 * ms},
		"hiccups":         {func(c *crowd) { c.hiccups = 2 * time.Second }, 300 * ms},
		"far away":        {func(c *crowd) { c.standing = 150 * ms }, 300 * ms},
		"shallow changes": {func(c *crowd) { c.class, c.changes = Released, 7*time.Second }, 300 * ms},
		"changes":         {func(c *crowd) { c.changes = 7 * time.Second }, 400 * ms},
		"busy edges":      {func(c *crowd) { c.busy = 150 * ms }, 400 * ms},
		"a minority":      {func(c *crowd) { c.minority = true }, 1200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var uses []float64
			var queues []time.Duration
			for seed := range uint64(crowds) {
				random := rand.New(rand.NewPCG(seed, 2))
				c := drawCrowd(random)
				want.vary(&c)
				used, worst := c.run(random)
				uses, queues = append(uses, used), append(queues, worst)
				story := fmt.Sprintf("seed %d: %+v", seed, c)
				assert.Greater(t, used, 0.95, story)
				assert.Less(t, worst, want.worst, story)
			}
			slices.Sort(uses)
			slices.Sort(queues)
			t.Logf(name+": used: median %.2f, least %.2f; longest queue: median %s, most %s", uses[crowds/2], uses[0], queues[crowds/2].Round(ms), queues[crowds-1].Round(ms))
		})
	}
}

// sender has no end of bytes of one class, before consumers that are one queue.
type sender struct {
	Window
	class     Class
	capacity  float64
	report    func(queue time.Duration) Report
	overdraft Overdraft
	now       time.Time
	busy      time.Time
	queues    []time.Duration
}

func newSender(class Class, capacity float64, consumers int) *sender {
	report := func(queue time.Duration) Report {
		return Report{Following: model.Following{Consumers: consumers, Delay: queue}}
	}
	return &sender{class: class, capacity: capacity, report: report, now: time.Unix(1e9, 0), queues: make([]time.Duration, 20)}
}

// run returns the bytes a second that were sent, and the longest queue.
func (s *sender) run(length time.Duration) (rate float64, worst time.Duration) {
	const tick, lump = Interval / 5, 16 << 10
	for range length / tick {
		if s.now = s.now.Add(tick); s.busy.Before(s.now) {
			s.busy = s.now
		}
		s.queues, worst = append(s.queues[1:], s.busy.Sub(s.now)), max(worst, s.busy.Sub(s.now))
		if s.now.UnixNano()%int64(Interval) == 0 {
			s.Hear(s.report(s.queues[0]), s.now)
		}
		for s.Refill(s.now); s.Admits(s.class, &s.overdraft); rate += lump / length.Seconds() {
			s.Pass(s.class, lump, &s.overdraft)
			s.busy = s.busy.Add(seconds(lump / s.capacity))
		}
	}
	return rate, worst
}

func TestEntriesFollowTheConsumers(t *testing.T) {
	rate, worst := newSender(Entries, megabyte, 300).run(time.Minute)
	assert.InEpsilon(t, megabyte, rate, 0.05)
	assert.Less(t, worst, 250*ms)
	rate, _ = newSender(Entries, 1e8, 10_000).run(time.Minute)
	assert.Greater(t, rate, 5e6, "narrow ones take little")
	rate, _ = newSender(Entries, 1e3, 10_000).run(time.Minute)
	assert.InEpsilon(t, rules[Entries].trickle, rate, 0.05)
}

func TestWithoutReportsOnlyOneWindowEnters(t *testing.T) {
	for c := range Classes {
		s := newSender(c, 50*megabyte, 300)
		s.run(30 * time.Second)
		heard, last, size := s.now, s.report(0), s.Size(c)
		s.report = func(time.Duration) Report {
			last.Age = s.now.Sub(heard)
			return last
		}
		rate, _ := s.run(20 * time.Second)
		require.Less(t, 20*(rate-rules[c].trickle), 1.5*float64(size), c)
		require.Equal(t, rules[c].trickle, s.Rate(c), c)
	}
}

func TestASuddenFallStretchesTheQueueByNoMoreThanItsFactor(t *testing.T) {
	for _, fall := range []float64{2, 5, 10} {
		s := newSender(Backlog, 200*megabyte, 300)
		s.run(30 * time.Second)
		s.capacity /= fall
		_, worst := s.run(20 * time.Second)
		require.Less(t, worst, time.Duration(fall)*(hearing+rules[Backlog].depth)+hearing, fall)
		rate, worst := s.run(10 * time.Second)
		require.Less(t, worst, 300*ms, fall)
		require.Greater(t, rate, 0.95*s.capacity, fall)
	}
}

func TestACrowdThatArrivesShrinksTheWindowBeforeItIsLate(t *testing.T) {
	s := newSender(Backlog, 400*megabyte, 1)
	s.run(5 * time.Second)
	s.Hear(Report{Following: model.Following{Consumers: 1}}, s.now.Add(ms))
	alone := s.Size(Backlog)
	s.report = func(time.Duration) Report { return Report{Shut: true} }
	s.run(time.Second)
	s.Hear(Report{Following: model.Following{Consumers: 260, Fanout: 35}}, s.now.Add(ms))
	require.Less(t, s.Size(Backlog), alone/20)
}

func TestOnlyFloodsWaitForSlowClientsAndOnlySurgesPassOverALateEdge(t *testing.T) {
	for want, f := range map[[Classes]bool]model.Following{
		{Surge: true, Backlog: true, Entries: true, Released: true}: {Consumers: 300, Slip: time.Minute},
		{Surge: true}: {Consumers: 300, Delay: time.Minute, Few: time.Minute},
		{}:            {Consumers: 300, Delay: time.Minute},
	} {
		for c := range Classes {
			s := newSender(c, 1e9, 0)
			s.report = func(time.Duration) Report { return Report{Following: f} }
			rate, _ := s.run(4 * time.Second)
			require.Equal(t, want[c], rate > rules[c].trickle+1e5, "class %d, %+v", c, f)
		}
	}
}

// Package flow keeps a stranger's flood from that.
func TestBytesThatNobodyWantsEarnAFloodNoRate(t *testing.T) {
	worstDelay := func(unwantedFor time.Duration) time.Duration {
		s := newSender(Flood, 500*megabyte, 300)
		s.run(unwantedFor)
		s.capacity = 10 * megabyte
		_, worst := s.run(30 * time.Second)
		return worst
	}
	require.Less(t, worstDelay(0), 2*time.Second)
	var buried error
	if worst := worstDelay(30 * time.Second); worst >= 2*time.Second {
		buried = fmt.Errorf("the consumers fell %v behind", worst)
	}
	testkit.OpenBug(t, "flood that changes", buried)
}

func TestAWindowOpensThoughItBeganWithNoLeaderEverHeard(t *testing.T) {
	s := newSender(Backlog, 50*megabyte, 300)
	s.Hear(Report{Age: s.now.Sub(time.Time{}), Paced: true}, s.now)
	s.run(10 * time.Second)
	rate, _ := s.run(5 * time.Second)
	require.Greater(t, rate, 0.95*s.capacity)
}

func TestUnderPacedPollsTheLatestConsumersDelayIsNotDiscounted(t *testing.T) {
	size := func(f model.Following) int {
		s := newSender(Backlog, 1e9, 0)
		s.report = func(time.Duration) Report { return Report{Following: f, Paced: true} }
		s.run(5 * time.Second)
		return s.Size(Backlog)
	}
	for _, delay := range []time.Duration{200 * ms, 800 * ms} {
		few := model.Slipping(delay)
		require.Equal(t, size(model.Following{Consumers: 30, Delay: delay}), size(model.Following{Consumers: 30, Delay: few, Few: few}), delay)
	}
}
