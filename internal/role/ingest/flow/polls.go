package flow

import "time"

const (
	// Paced polls are pollSteps apart, and up to twice that at a busy directory. What one lets out shows in the consumers' delay within hearingSteps.
	pollSteps, hearingSteps = int(800 * time.Millisecond / PressureInterval), int(550 * time.Millisecond / PressureInterval)
	// A burst may be leap times one that both the leader and the consumers took promptly, and otherwise creep times.
	promptly    = 250 * time.Millisecond
	leap, creep = 4, 1.3
	// Consumers that took largeBurst promptly have over 1 Gbit/s.
	largeBurst = 32 << 20
)

// pollRoom is the bytes that may wait for a paced poll beside the window, which alone would be filled only once for each.
// They all go out at once, so it follows the bursts that the consumers have taken, and closes in an outage.
type pollRoom struct {
	size, most int
	proven     bool                                 // the last burst was large, and taken promptly
	lately     [hearingSteps + 2*pollSteps]struct { // the newest step first
		confirmed int
		delay     time.Duration
	}
}

func (r *pollRoom) confirm(bytes int) { r.lately[0].confirmed += bytes }

func (r *pollRoom) delayed(by time.Duration) { r.lately[0].delay = max(r.lately[0].delay, by) }

func (r *pollRoom) step(p *Pressure) {
	r.delayed(p.Delay)
	burst, growth := r.heard(pollSteps)
	if older, slower := r.heard(2 * pollSteps); burst < older/4 { // no poll has ended within the usual gap
		burst, growth = older, slower
	}
	if !p.Paced {
		burst = 0
	}
	r.size = min(int(growth*float64(burst)), r.most)
	r.proven = growth == leap && burst >= largeBurst
	copy(r.lately[1:], r.lately[:])
	r.lately[0].confirmed = 0
}

// heard returns what went out in so many steps whose delay is known, and how much more may follow.
func (r *pollRoom) heard(steps int) (burst int, growth float64) {
	growth = leap
	for age, s := range r.lately[:hearingSteps+steps] {
		if age >= hearingSteps {
			burst += s.confirmed
		}
		if s.delay >= promptly {
			growth = creep
		}
	}
	return burst, growth
}
