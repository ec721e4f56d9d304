package directory

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/system/backoff"
)

// This file guesses where a feed ends by now. That chooses the next request, and proves nothing.

const (
	// flowMemory is about how many seconds the rate is taken over, unless a count is surprise deviations off it.
	flowMemory, surprise = 20, 4
	// Seqs that are over so many times sparser than before count as one gap.
	sparser = 4
	// A feed is busy if it has so many operations in the time of a request. Reading on then takes more requests than a ceiling.
	busyOps = 0.5
	// A ceiling lies so many deviations beyond the guess, and is read for as far beyond itself.
	deviations = 1.5
	// longestDwell is the longest wait for the feed to reach a ceiling, before it is read anyway.
	longestDwell = 300 * time.Millisecond

	// These are milliseconds.
	leastSlack, mostSlack, dateDisorder = 20, 1000, 50
	// dateMisses in one round trip show that dates cannot be guessed.
	dateMisses = 3
)

var datesRest = backoff.Doubling{First: 2 * time.Second, Most: 10 * time.Minute}

// flow is a feed's recent rate.
type flow struct {
	ops, seqs, seconds float64
	read               time.Time // when the last page was asked for
}

func (f *flow) note(ops int, seqs int64, asked time.Time) {
	last := f.read
	f.read = asked
	if last.IsZero() {
		return
	}
	seconds, expected := asked.Sub(last).Seconds(), f.opsIn(asked.Sub(last))
	seqs = min(seqs, int64(sparser*f.seqsPerOp())*int64(ops))
	kept := math.Exp(-seconds / flowMemory)
	if math.Abs(float64(ops)-expected) > surprise*math.Sqrt(expected+1) {
		kept = 0
	}
	f.ops, f.seqs, f.seconds = f.ops*kept+float64(ops), f.seqs*kept+float64(seqs), f.seconds*kept+seconds
}

func (f *flow) opsIn(d time.Duration) float64 {
	return f.ops * d.Seconds() / max(f.seconds, time.Millisecond.Seconds())
}

func (f *flow) timeFor(ops float64) time.Duration {
	return time.Duration(min(ops*f.seconds/max(f.ops, 1), flowMemory) * float64(time.Second))
}

func (f *flow) seqsPerOp() float64 { return max(1, f.seqs/max(f.ops, 1)) }

// margin is how many more operations than expected may well have come since the last page.
func (f *flow) margin(now time.Time) float64 {
	expected := f.opsIn(now.Sub(f.read))
	return deviations * math.Sqrt(1+expected*(1+expected/max(f.ops, 1)))
}

// ceiling is a seq that the feed should soon reach.
func (f *flow) ceiling(at position, misses int, now time.Time) position {
	ops := f.opsIn(now.Sub(f.read)) + float64(1+misses)*f.margin(now)
	return at.plus(int64(math.Ceil(ops * f.seqsPerOp())))
}

func (f *flow) due(at position, c ceiling) time.Time {
	ops := float64(c.minus(at)) / f.seqsPerOp()
	return f.read.Add(f.timeFor(ops + f.margin(f.read.Add(f.timeFor(ops)))))
}

// dates is how a feed's dates relate to our clock, and whether it can be asked by them.
type dates struct {
	// A page has had dates up to lead milliseconds beyond our clock. Up to slack more belong to operations that have no seq yet.
	lead, slack int64
	known       bool
	// served says that it has given a known operation when asked by date. Until then an empty answer may mean anything.
	served   bool
	failures int
	retryAt  time.Time
}

func (d *dates) note(newest int64, asked time.Time) {
	if lead := newest - asked.UnixMilli(); !d.known || lead >= d.lead {
		d.lead, d.known = lead, true
	} else {
		d.lead-- // clocks drift
	}
}

func (d *dates) usable(now time.Time) bool { return d.known && !now.Before(d.retryAt) }

func (d *dates) ceiling(newest int64, now time.Time) position {
	return position{Millis: max(newest, now.UnixMilli()+d.lead) + leastSlack + d.slack}
}

func (d *dates) due(c ceiling, f *flow) time.Time {
	return c.asked.Add(time.Duration(leastSlack+d.slack+dateDisorder)*time.Millisecond + f.timeFor(1.5))
}

func (d *dates) outrun(millis int64) { d.slack = min(d.slack+max(millis, leastSlack), mostSlack) }

func (d *dates) reached() { d.failures, d.slack = 0, d.slack*99/100 }

// hung is a failure that has cost time, and so counts for more.
func (d *dates) hung(now time.Time) {
	d.failures += 2
	d.fail(now)
}

func (d *dates) fail(now time.Time) {
	*d = dates{failures: d.failures + 1, retryAt: now.Add(datesRest.After(d.failures + 1))}
}
