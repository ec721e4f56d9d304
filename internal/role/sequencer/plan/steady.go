package plan

import (
	"slices"
	"time"
)

// steadyPeriods make up the time over which a rate counts as lasting.
const steadyPeriods = 12

// Steady finds the rate that has lasted for most of some time, so that no burst shows in it.
type Steady struct {
	rates   []float64 // of the last periods
	bytes   int64
	elapsed time.Duration
}

// Add takes the bytes since the last call, and the time to look back over.
func (s *Steady) Add(bytes int64, elapsed, over time.Duration) {
	if s.bytes, s.elapsed = s.bytes+bytes, s.elapsed+elapsed; s.elapsed >= max(over/steadyPeriods, 2*time.Second) {
		s.rates = append(s.rates[max(len(s.rates)+1-steadyPeriods, 0):], float64(s.bytes)/s.elapsed.Seconds())
		s.bytes, s.elapsed = 0, 0
	}
}

// Rate is the median, in bytes a second. The periods before the first count as silent.
func (s *Steady) Rate() float64 {
	rates := slices.Concat(s.rates, make([]float64, steadyPeriods-len(s.rates)))
	slices.Sort(rates)
	return rates[(steadyPeriods-1)/2]
}
