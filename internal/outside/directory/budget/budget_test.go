package budget

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var start = time.Unix(1e9, 0)

func TestARefusalHalvesARateOnceAndItRecovers(t *testing.T) {
	r := Rate{Most: 100, Least: 10, Recovery: 10 * time.Second, Echo: time.Second}
	require.True(t, r.Refused(100, start))
	require.False(t, r.Refused(100, start.Add(time.Second-1)))
	require.InDelta(t, 50, r.At(start), 0.01)
	require.InDelta(t, 59.5, r.At(start.Add(5*time.Second)), 0.1)
	require.InDelta(t, 100, r.At(start.Add(time.Hour)), 0.01)
	for second := range 10 {
		r.Refused(100, start.Add(time.Duration(1+second)*time.Second))
	}
	require.InDelta(t, 10, r.At(start.Add(10*time.Second)), 0.01)
}

// share has events want so many lookups a second at random moments, and a sweep as many as it can get, for a minute.
// It returns how many each has had a second, the most of both in ten seconds, and the events' mean wait.
func share(seed uint64, most, wanted float64) (live, spare float64, peak int, waited time.Duration) {
	random, l := rand.New(rand.NewPCG(seed, 0)), NewLookups(most)
	var line []time.Time // with the zero value for a sweep's
	var made []time.Time
	var lineDue, spareDue time.Time
	for now := start; now.Sub(start) < time.Minute; now = now.Add(time.Millisecond) {
		if random.Float64() < wanted/1000 {
			line = append(line, now)
		}
		for !now.Before(spareDue) {
			wait := l.AllowSpare(now)
			if spareDue = now.Add(wait); wait == 0 {
				line = append(line, time.Time{})
			}
		}
		for len(line) > 0 && !now.Before(lineDue) {
			wait := l.Take(now)
			if lineDue = now.Add(wait); wait > 0 {
				break
			}
			if line[0].IsZero() {
				spare++
			} else {
				live, waited = live+1, waited+now.Sub(line[0])
			}
			l.Answered(false, now)
			for line, made = line[1:], append(made, now); now.Sub(made[0]) >= 10*time.Second; {
				made = made[1:]
			}
			peak = max(peak, len(made))
		}
	}
	return live / 60, spare / 60, peak, waited / time.Duration(max(live, 1))
}

func TestEventsGoBeforeSweepsWithinTheRate(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		most := 5 + 150*random.Float64()
		wanted := most * []float64{0, 0.3, 0.6, 2}[seed%4]
		live, spare, peak, waited := share(seed, most, wanted)
		require.LessOrEqual(t, float64(peak), 10*most+burst(most), "seed %d", seed)
		require.Greater(t, live+spare, most*0.9, "seed %d: the rate is used", seed)
		if wanted > most {
			require.Greater(t, live, most*0.97, "seed %d", seed)
		} else {
			require.Less(t, waited.Seconds(), 1.5/most, "seed %d", seed)
		}
	}
}

func TestWithNoRateSweepsGetWhatEventsLeaveOfTheUsualOne(t *testing.T) {
	for wanted, want := range map[float64]float64{0: usualRate, 120: usualRate - 120, 600: leastSpare} {
		_, spare, _, waited := share(1, math.Inf(1), wanted)
		require.InDelta(t, want, spare, 6)
		require.Zero(t, waited)
	}
}
