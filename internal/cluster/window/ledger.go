package window

import (
	"slices"
	"time"
)

// remembered is the longest delay that is told from a longer one.
const remembered = 8 * time.Second

// totals are bytes, ever. Those that were spent are the bulk among those that entered.
type totals struct{ entered, sequenced, spent float64 }

// step is what was known when one report was heard.
type step struct {
	at time.Time
	totals
	trip  time.Duration
	marks [Classes]mark
}

// mark is how far the consumers of a class had come.
type mark struct {
	// Of their delay, spared is the part that only a minority has, as far as the class has any to spare.
	delay, spared time.Duration
	// They had the bytes that had entered and got their seqs by these moments.
	entered, sequenced time.Time
	bytes              float64
}

// ledger is the recent steps, oldest first.
type ledger []step

// noStep stands for the last step before there is one.
var noStep step

func (l ledger) last() *step {
	if len(l) == 0 {
		return &noStep
	}
	return &l[len(l)-1]
}

// add takes a report. While none comes, the consumers are known to have no more than the last one said.
func (l *ledger) add(t totals, trip time.Duration, r Report, now time.Time) {
	s := step{now, t, trip, l.last().marks}
	for c := range Classes {
		f, spare := r.Following, rules[c].spareUnless(r.Paced)
		// The wait for a poll leaves no time to discount the latest consumer's delay. And a queue that is discounted passes for speed.
		if r.Paced || spare > 0 {
			f = f.Latest()
		}
		s.marks[c].delay, s.marks[c].spared = rules[c].delay(f)+min(max(r.Age-hearing, 0), remembered), min(f.Few, spare)
	}
	*l = append(l.from(now.Add(-remembered)), s)
}

// from begins with the last step before a moment, if there is one.
func (l ledger) from(moment time.Time) ledger {
	i, _ := slices.BinarySearchFunc(l, moment, func(s step, at time.Time) int { return s.at.Compare(at) })
	return l[max(i-1, 0):]
}

// until ends with the last step before a moment.
func (l ledger) until(moment time.Time) ledger { return l[:len(l)-len(l.from(moment))+min(len(l), 1)] }

func (l ledger) longestTrip(within time.Duration) time.Duration {
	return l.longest(within, func(s *step) time.Duration { return s.trip })
}

func (l ledger) longestDelay(c Class, within time.Duration) time.Duration {
	return l.longest(within, func(s *step) time.Duration { return s.marks[c].delay })
}

func (l ledger) longest(within time.Duration, of func(*step) time.Duration) (longest time.Duration) {
	for i := len(l) - 1; i >= 0 && l.last().at.Sub(l[i].at) <= within; i-- {
		longest = max(longest, of(&l[i]))
	}
	return longest
}

// by returns the totals at a moment.
func (l ledger) by(moment time.Time) totals {
	l = l.from(moment)
	if len(l) < 2 {
		return l.last().totals
	}
	if !moment.After(l[0].at) {
		return l[0].totals
	}
	a, b, part := l[0].totals, l[1].totals, float64(moment.Sub(l[0].at))/float64(l[1].at.Sub(l[0].at))
	return totals{entered: a.entered + part*(b.entered-a.entered), sequenced: a.sequenced + part*(b.sequenced-a.sequenced)}
}

// acknowledge moves the last step's mark. Way is how long bytes take from entering to a report, if nothing queues.
func (l ledger) acknowledge(c Class, delay, way time.Duration) {
	now, m := l.last().at, &l.last().marks[c]
	if entered := now.Add(-way - delay); entered.After(m.entered) {
		m.entered, m.sequenced = entered, now.Add(-hearing-delay)
		m.bytes = l.acknowledged(c, 0)
	}
}

// acknowledged returns the bytes up to a little beyond the last mark.
func (l ledger) acknowledged(c Class, beyond time.Duration) float64 {
	m := l.last().marks[c]
	if len(l) == 0 || m.entered.Before(l[0].at) {
		return m.bytes
	}
	return min(l.by(m.entered.Add(beyond)).entered, l.by(m.sequenced.Add(beyond)).sequenced)
}

// rate returns the bytes a second that were acknowledged over a span. That is never more
// than the rate at which they entered, or a delay that ends abruptly would pass for great speed.
func (l ledger) rate(c Class, span time.Duration) float64 {
	now, then := l.last(), &l.from(l.last().at.Add(-span))[0]
	took := max(now.at.Sub(then.at), now.marks[c].entered.Sub(then.marks[c].entered), span)
	return (now.marks[c].bytes - then.marks[c].bytes) / took.Seconds()
}

// assured returns the bytes a second that have lately entered and are no bulk.
func (l ledger) assured() float64 {
	now, then := l.last(), &l.from(l.last().at.Add(-span))[0]
	return max(now.entered-now.spent-then.entered+then.spent, 0) / max(now.at.Sub(then.at), span).Seconds()
}
