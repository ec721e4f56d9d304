package window

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Class is a kind of bulk. The classes differ in whose acknowledgement they wait for, and in how deep they may fill the window.
type Class int

const (
	// Surge is what a host that is on time writes beyond its assured rate. To hold it makes the host late for every consumer.
	Surge Class = iota
	// Backlog is what is late already, so that holding it costs only time.
	Backlog
	// Flood is what a host sends far beyond others of its size. It gets only what all the rest leaves.
	Flood
	// Entries are the pieces of repository entries.
	Entries
	// Released are parked commits that are let out.
	Released
	// Classes is their number.
	Classes
)

// rule is all that sets a class apart.
type rule struct {
	// delay is that of the consumers whom the class waits for, and depth the queue that it may make for them.
	delay func(model.Following) time.Duration
	depth time.Duration
	// A class with spare lasts, and so is run close to the capacity. Its queue for a minority may be so much deeper, and it has a ceiling.
	// Paced polls leave no time for the first, and their bursts no use for the second.
	spare time.Duration
	// trickle is the bytes a second that pass a shut window. A few consumers, which may all be slow, share loneTrickle if that is more.
	trickle, loneTrickle float64
	// A stranger may choose bytes that cost every consumer in full, and that cost as much to render for one as for leastCrowd.
	stranger bool
}

func (r rule) spareUnless(paced bool) time.Duration {
	if paced {
		return 0
	}
	return r.spare
}

// depthAfter is the depth where events are gathered for a time. That takes much of what they may wait.
func (r rule) depthAfter(gathering time.Duration) time.Duration {
	return max(r.depth, readingTime(gathering)+r.depth/4)
}

// readingTime is how long the consumers may take over what was gathered for a time.
func readingTime(gathering time.Duration) time.Duration { return gathering * 9 / 10 }

const leastCrowd = 10

var rules = [Classes]rule{
	Surge:    {delay: model.Following.Typical, depth: 350 * ms},
	Backlog:  {delay: relays, depth: 200 * ms, spare: 500 * ms, trickle: 1e6, loneTrickle: 1e7},
	Flood:    {delay: anyones, depth: 40 * ms, stranger: true},
	Entries:  {delay: relays, depth: 60 * ms, trickle: 64e3, stranger: true},
	Released: {delay: relays, depth: 100 * ms, trickle: 4e6, stranger: true}, // its trickle is more than a host can park meanwhile
}

func relays(f model.Following) time.Duration { return f.Delay }

func anyones(f model.Following) time.Duration { return max(f.Delay, f.Slip) }
