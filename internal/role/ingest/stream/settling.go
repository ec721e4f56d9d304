package stream

import "time"

const (
	// dialCost is what a new host takes of a small machine.
	dialCost = time.Millisecond
	// lightDialling is a little more than one round of rebalancing, and strains no machine.
	lightDialling = 1250 * dialCost
	// firstFrames is how long the hosts' backlogs then take to arrive.
	firstFrames = 5 * time.Second
)

// Settling says for how long a node expects to be strained by hosts that it has just been given. The zero value is ready for use.
type Settling struct{ dialled, settled time.Time }

// Add counts one more host to dial.
func (s *Settling) Add(now time.Time) {
	ahead := max(s.dialled.Sub(now), 0) + dialCost
	s.dialled = now.Add(ahead)
	if ahead > lightDialling {
		s.settled = s.dialled.Add(firstFrames)
	}
}

// Left is 0 unless the node has lately been given many hosts at once.
func (s *Settling) Left(now time.Time) time.Duration { return max(s.settled.Sub(now), 0) }
