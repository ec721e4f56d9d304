package budget

import (
	"math"
	"time"
)

const (
	// Spare lookups, for which no event waits, get what the others leave of usualRate, but leastSpare in any case.
	usualRate, leastSpare = 200, 20
	// The turns of so many seconds can be saved up.
	saved = 0.25
	// No limit on lookups is published, so one that shows is taken to be brief until it shows again.
	lookupRecovery, lookupEcho = 3 * time.Second, 500 * time.Millisecond
	leastLookups               = 1
	// longestWait is how soon a waiting lookup sees that the rate has recovered.
	longestWait = 100 * time.Millisecond
)

// Lookups shares a rate of lookups out.
type Lookups struct {
	rate Rate
	// owed is the turns that have been taken, and that the rate has yet to make up for.
	owed    float64
	settled time.Time
	// These are lookups a second, over about the last one.
	made, spare float64
	nextSpare   time.Time
}

// NewLookups takes the most lookups a second, which may be infinite.
func NewLookups(most float64) *Lookups {
	return &Lookups{rate: Rate{Most: most, Least: leastLookups, Recovery: lookupRecovery, Echo: lookupEcho}}
}

// settle returns the rate, and how many turns are left.
func (l *Lookups) settle(now time.Time) (rate, left float64) {
	rate = l.rate.At(now)
	if seconds := now.Sub(l.settled).Seconds(); seconds > 0 {
		kept := math.Exp(-seconds)
		l.owed, l.made, l.spare, l.settled = max(l.owed-rate*seconds, 0), l.made*kept, l.spare*kept, now
	}
	return rate, burst(rate) - l.owed
}

func burst(rate float64) float64 { return max(rate*saved, 2) }

func until(turns, rate float64) time.Duration {
	return min(max(time.Duration(turns/rate*float64(time.Second)), time.Millisecond), longestWait)
}

// Take takes a turn, or returns when to try again.
func (l *Lookups) Take(now time.Time) (wait time.Duration) {
	if rate, left := l.settle(now); left < 1 {
		return until(1-left, rate)
	}
	l.owed++
	return 0
}

// Charge takes a turn for a request that cannot wait.
func (l *Lookups) Charge(now time.Time) {
	l.settle(now)
	l.owed++
}

// AllowSpare lets a lookup that no event waits for go on to take a turn, or returns when to try again. It leaves half of the saved turns alone.
func (l *Lookups) AllowSpare(now time.Time) (wait time.Duration) {
	rate, left := l.settle(now)
	if lacking := 1 + l.owed - left; lacking > 0 {
		return until(lacking/2, rate)
	}
	if now.Before(l.nextSpare) {
		return l.nextSpare.Sub(now)
	}
	perSecond := min(max(usualRate-max(l.made-l.spare, 0), leastSpare), rate)
	behind := min(now.Sub(l.nextSpare), longestWait)
	l.nextSpare = now.Add(time.Duration(float64(time.Second)/perSecond) - behind)
	l.spare++
	return 0
}

// Answered takes the outcome of a request, and reports whether that has halved the rate.
func (l *Lookups) Answered(refused bool, now time.Time) (halved bool) {
	l.settle(now)
	l.made++
	if !refused || !l.rate.Refused(l.made, now) {
		return false
	}
	l.owed = burst(l.rate.At(now))
	return true
}

// Rate returns the most lookups a second at a moment.
func (l *Lookups) Rate(now time.Time) float64 { return l.rate.At(now) }
