// Package shares decides what part of an equal load each node carries: of the hosts, the stores' writes and reads, and the consumers.
//
// A node that keeps a queue, which its peers do not, hands work to them step by step until the queue is gone. It takes
// more again while it does much less than it did then, and beyond that it tries ever more seldom.
// Work goes only to nodes that are calm and no weaker, so load on all of them moves nothing.
//
// It does no I/O and reads no clock.
package shares

import (
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// Least is the smallest share. A node that cannot carry that is broken.
	Least = 0.25
	// Severe is a wait that spoils the feed. It halves a share.
	Severe = 250 * time.Millisecond
	// A strain must last for lasting, so that a burst moves nothing. It wears off at half the speed.
	lasting = 500 * time.Millisecond
	// One below fullStrain counts in proportion, since copies keep a short queue on any link that they use.
	fullStrain = 50 * time.Millisecond
	// One below standsBelow that stays without the work is no queue, but a longer route. That is forgotten standingFades times as slowly as time passes.
	standsBelow, standingFades = 40 * time.Millisecond, 1000
	// A step takes this part of a share, and the next waits until the work has moved.
	step, stepTime = 0.25, time.Second
	// A share grows by rise in each riseTime, which is slower than a queue shows.
	rise, riseTime = 0.125, 3 * time.Second
	// Work is averaged over workMemory. Under slack of what a node did when it was full, it needs no try to show that it has room.
	workMemory, slack = 500 * time.Millisecond, 0.7
	// forgiveAfter is how long a share must be whole for its relapses to be forgotten.
	forgiveAfter = 5 * time.Minute
	// A cluster is sized to do without a third of its nodes. With under roomy of them, it has none to spare.
	roomy = 0.6
)

// Only more work shows that a node could carry it, and each try costs moves. So the wait for one doubles with each relapse.
var holds = backoff.Doubling{First: 15 * time.Second, Most: 5 * time.Minute}

// Node is what is known of a member now.
type Node struct {
	ID    model.NodeID
	Roles model.Roles
	// Ready is the part of its share that it may be given: 0 while it takes no work, and rising after its return.
	Ready float64
	// Strain is a wait that less work could mend.
	Strain time.Duration
	// Busy says that it has no room for more, though that may be so for all.
	Busy bool
	// Work is what it does now, in any unit, or 0 if that is not known.
	Work float64
	// New says that its past tells nothing, since it has been restarted, or its trouble was no matter of work.
	New bool
}

type phase uint8

const (
	whole   phase = iota
	falling       // its work is on its way to others
	spent         // it has the least, and that has not helped
	holding       // it carries what it can
	rising        // it tries more
)

type state struct {
	Node
	phase    phase
	age      time.Duration // of the phase, or of its last step
	share    float64
	strained time.Duration
	busied   time.Duration // as strained
	relapses int
	standing time.Duration // a strain that less work has not mended, and that is too short to matter
	stepped  time.Duration // its strain at the last step down
	// work is the recent average, and limit the most that this came to while its share last fell.
	work, limit float64
}

func (s *state) enter(next phase, share float64) { s.phase, s.age, s.share = next, 0, share }

func (s *state) calm() bool { return s.Ready > 0 && s.strained < lasting/2 }

func (s *state) hasRoom() bool { return s.calm() && s.busied < lasting/2 }

// Division holds every node's share. The zero value is ready. It is not safe for concurrent use.
type Division struct {
	nodes  []*state
	shares model.Shares
}

// Step takes all members, and the time since the last call. Call it many times a second.
func (d *Division) Step(elapsed time.Duration, nodes []Node) {
	next := make([]*state, len(nodes))
	for i, n := range nodes {
		s := d.find(n.ID)
		if s == nil || n.New {
			s = &state{share: 1}
		}
		s.Node, s.age, next[i] = n, s.age+elapsed, s
		s.work += (n.Work - s.work) * min(elapsed.Seconds()/workMemory.Seconds(), 1)
		if n.Strain == 0 {
			s.standing = max(s.standing-elapsed/standingFades, 0)
		} else if n.Strain <= s.standing {
			s.Strain = 0
		}
		s.strained = min(max(s.strained+charge(s.Strain, elapsed), 0), lasting)
		if s.busied = max(s.busied-elapsed/2, 0); n.Busy {
			s.busied = min(s.busied+elapsed*3/2, lasting)
		}
	}
	d.nodes, d.shares = next, model.Shares{}
	for _, s := range d.nodes {
		if s.advance(s.strained == lasting && s.Ready > 0 && d.hasTakers(s)); s.share < 1 {
			d.shares[s.ID] = s.share
		}
	}
}

func charge(strain, elapsed time.Duration) time.Duration {
	if strain == 0 {
		return -elapsed / 2
	}
	return time.Duration(float64(elapsed) * min(strain.Seconds()/fullStrain.Seconds(), 1))
}

// advance takes whether the node has more than it can carry, while others could take some.
func (s *state) advance(overloaded bool) {
	switch s.phase {
	case whole:
		if s.age >= forgiveAfter {
			s.relapses = 0
		}
		fallthrough
	case rising:
		if overloaded {
			s.relapses++
			s.fall()
		} else if s.phase == rising && s.age >= riseTime && s.calm() {
			s.rise(rising)
		}
	case falling, spent:
		if s.strained == 0 {
			s.enter(holding, s.share)
		} else if s.phase == spent && 0 < s.Strain && s.Strain < standsBelow && s.work <= slack*s.limit {
			s.standing, s.strained = s.Strain*3/2, 0
			s.enter(whole, 1)
		} else if overloaded && s.age >= stepTime {
			s.fall()
		}
	case holding:
		switch {
		case overloaded:
			s.fall()
		case !s.calm():
		case s.age >= stepTime && s.work < slack*s.limit: // or a crowd that has passed through would leave it with less than a weak node
			s.rise(holding)
		case s.age >= holds.After(s.relapses):
			s.rise(rising)
		}
	}
}

func (s *state) fall() {
	if s.phase != falling && s.phase != spent {
		s.limit = 0
	}
	s.limit = max(s.limit, s.work)
	switch {
	case s.share == Least && s.phase != holding && 10*s.Strain >= 9*s.stepped: // a queue that shrinks only needs time
		s.enter(spent, Least)
	case s.Strain >= Severe:
		s.enter(falling, max(s.share/2, Least))
	default:
		s.enter(falling, max(s.share*(1-step), Least))
	}
	s.stepped = s.Strain
}

func (s *state) rise(next phase) {
	if s.share+rise >= 1 {
		s.enter(whole, 1)
	} else {
		s.enter(next, s.share+rise)
	}
}

func (d *Division) find(id model.NodeID) *state {
	if i := slices.IndexFunc(d.nodes, func(s *state) bool { return s.ID == id }); i >= 0 {
		return d.nodes[i]
	}
	return nil
}

// peers are the members that could do some of a node's work.
func (d *Division) peers(of *state) []*state {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(s *state) bool { return s == of || !s.Roles.Has(of.Roles) })
}

// hasTakers reports whether a third of the peers that work have room, and one of those is no weaker than a step would leave the node.
func (d *Division) hasTakers(giver *state) bool {
	return d.roomyThirds(giver) >= 1 && slices.ContainsFunc(d.peers(giver), func(s *state) bool { return s.hasRoom() && s.share >= giver.share*(1-step) })
}

// roomyThirds is how many thirds of the peers that work have room.
func (d *Division) roomyThirds(of *state) int {
	peers := d.peers(of)
	return 3 * model.Count(peers, (*state).hasRoom) / max(model.Count(peers, func(s *state) bool { return s.Ready > 0 }), 1)
}

// Shares returns them as of the last step.
func (d *Division) Shares() model.Shares { return d.shares }

// Spent reports that a node is strained though it has had the least share for long enough, while most others have room.
func (d *Division) Spent(id model.NodeID) bool {
	s := d.find(id)
	return s != nil && s.phase == spent && d.roomyThirds(s) >= 2
}

// CanSpare reports whether a node's peers could carry all its work, by what they have shown.
func (d *Division) CanSpare(id model.NodeID) bool {
	s := d.find(id)
	if s == nil {
		return false
	}
	peers, others := d.peers(s), 0.0
	// Nodes that have just returned are busy catching up. That matters only where some node has proved weak.
	tight := slices.ContainsFunc(peers, func(s *state) bool { return s.Ready > 0 && (s.phase == holding || s.phase == rising) })
	for _, peer := range peers {
		if tight {
			others += peer.share * peer.Ready
		} else {
			others += peer.share * math.Ceil(peer.Ready)
		}
	}
	return others >= roomy*float64(len(peers)+1)
}
