package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/cluster/model"
)

// runPaced is run where events get their seqs at polls, which come quickly for the first seconds. What the
// consumers can take wanders by up to a factor of wander. It returns the longest wait of a burst's last byte.
func (c crowd) runPaced(random *rand.Rand, wander float64) (used float64, worst time.Duration) {
	const tick, rise, length, quickPolls, unseen = Interval / 5, 10 * time.Second, time.Minute, 5 * time.Second, 100 * ms
	type burst struct{ at, read time.Duration }
	frame := int(c.capacity / 2000)
	start, windows, overdrafts, gathered := time.Unix(1e9, 0), make([]Window, c.nodes), make([]Overdraft, c.nodes), make([]int, c.nodes)
	reports := make([]time.Duration, c.hearing/tick)
	var unread []burst
	var polled, read time.Duration
	for at := tick; at < length; at += tick {
		gap := 740 * ms
		if at < quickPolls {
			gap = 200 * ms
		}
		bytes := 0
		for i := range windows {
			w, now := &windows[i], start.Add(at)
			if at%Interval == 0 {
				w.Hear(Report{Following: model.Following{Consumers: c.consumers, Delay: reports[0]}, Senders: c.nodes, Paced: true}, now)
			}
			entering := int(c.live / float64(c.nodes) * tick.Seconds() * between(random, 0.8, 1.25))
			w.Enter(entering)
			for w.Refill(now); at > 2*time.Second && w.Admits(c.class, &overdrafts[i]); entering += frame {
				w.Enter(frame)
				w.Spend(c.class, frame, &overdrafts[i])
			}
			if gathered[i] += entering; at-polled >= gap {
				w.Sequenced(gathered[i])
				w.Trip(at - polled)
				bytes, gathered[i] = bytes+gathered[i], 0
			}
		}
		if bytes > 0 {
			took := seconds(float64(bytes) / c.capacity * between(random, 1/wander, wander))
			polled, read = at, max(read, at)+took
			unread, worst = append(unread, burst{at, read}), max(worst, read-at)
			if at > rise {
				used += float64(took) / float64(length-rise)
			}
		}
		unread = slices.DeleteFunc(unread, func(b burst) bool { return b.read <= at })
		var delay time.Duration
		if len(unread) > 0 {
			delay = max(at-unread[0].at-unseen, 0)
		}
		reports = append(reports[1:], delay)
	}
	return used, worst
}

// An event may wait for a poll, and then for all of its burst, which leaves a burst about 1.1 s. One in a minute may take longer on a machine whose speed wanders.
func TestUnderPacedPollsNoBurstOutlastsTheNextByMuch(t *testing.T) {
	const crowds = 40
	for wander, limit := range map[float64]time.Duration{1: 1100 * ms, 1.25: 1500 * ms} {
		var uses []float64
		var waits []time.Duration
		for seed := range uint64(crowds) {
			random := rand.New(rand.NewPCG(seed, 3))
			c := drawCrowd(random)
			c.consumers = int(between(random, 2, 8) * untried / c.capacity) // so the first guess is too low
			used, worst := c.runPaced(random, wander)
			uses, waits = append(uses, used), append(waits, worst)
			story := fmt.Sprintf("seed %d: %+v", seed, c)
			assert.Greater(t, used, 0.85, story)
			assert.Less(t, worst, limit, story)
		}
		slices.Sort(uses)
		slices.Sort(waits)
		t.Logf("wandering by %v: used: median %.2f, least %.2f; longest wait: median %s, most %s", wander, uses[crowds/2], uses[0], waits[crowds/2].Round(ms), waits[crowds-1].Round(ms))
	}
}
