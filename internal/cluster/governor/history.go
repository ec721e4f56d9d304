package governor

import (
	"slices"
	"time"
)

// sample is one step: the bytes let in until then, and the delay that was reported.
type sample struct {
	at    time.Time
	sent  float64
	delay time.Duration
	// The consumers had all that was let in before through.
	through time.Time
}

// history is the recent steps, oldest first.
type history []sample

func (h history) last() sample {
	if len(h) == 0 {
		return sample{}
	}
	return h[len(h)-1]
}

func (h *history) add(s sample) { *h = append(h.from(s.at.Add(-remembered)), s) }

// from begins with the last sample before a moment, if there is one.
func (h history) from(moment time.Time) history {
	i, _ := slices.BinarySearchFunc(h, moment, func(s sample, at time.Time) int { return s.at.Compare(at) })
	return h[max(i-1, 0):]
}

func (h history) sentBy(moment time.Time) float64 {
	h = h.from(moment)
	if len(h) == 1 || !moment.After(h[0].at) {
		return h[0].sent
	}
	return h[0].sent + (h[1].sent-h[0].sent)*float64(moment.Sub(h[0].at))/float64(h[1].at.Sub(h[0].at))
}

func (h history) worstDelay(since time.Time) (worst time.Duration) {
	for _, s := range h.from(since) {
		if !s.at.Before(since) {
			worst = max(worst, s.delay)
		}
	}
	return worst
}

// acknowledge completes the last sample, and returns the rate at which bytes have arrived over a span. That is
// never more than the rate at which they were sent, or a delay that ends abruptly would pass for great speed.
func (h history) acknowledge(through time.Time, span time.Duration) float64 {
	now := &h[len(h)-1]
	now.through = through
	then := h.from(now.at.Add(-span))[0]
	return (h.sentBy(through) - h.sentBy(then.through)) / max(now.at.Sub(then.at), through.Sub(then.through), span).Seconds()
}
