package liveness

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/shares"
)

const (
	// A probe is late once it passes a floor and peerFactor times what is usual among the peers.
	peerFactor = 3
	probeFloor = 40 * time.Millisecond
	// severe is a wait that spoils the feed. If the usual one is, all are slow and none is late.
	severe = shares.Severe
	// A node whose quickest link takes over queueFloor has a queue of its own.
	queueFloor = 15 * time.Millisecond
	// A node that reads more than heavyIntake bytes a second builds queues in sound links and disks, so the floor is then severe.
	heavyIntake = 24 << 20
	// feedFloor is what a sound feed may take beyond a probe. A drain goes as fast as the slowest edge, which may lag by surgeFloor.
	feedFloor, surgeFloor = 150 * time.Millisecond, 2500 * time.Millisecond
	// A largeCrowd can use up a link's packets, however few bytes it wants. It stays with its edge through a wait of
	// up to crowdsPatience, since it would take that wait along to the next.
	largeCrowd, crowdsPatience = 500, time.Second
	// A sync that takes stalledSync is not slow but stopped.
	stalledSync = time.Second
	// stallsInAProbe is how often a probe waits for a core at each end.
	stallsInAProbe = 2
)

// The causes of a demotion, as the view has them.
const (
	SlowDisk  = "its disk syncs slowly"
	slowLinks = "its links to other nodes are slow"
	slowFeed  = "it cannot follow the feed as its peers do"
	starved   = "it waits for a core most of the time"
	noOutside = "it cannot reach the hosts"
	noStores  = "it reaches too few stores"
	slowCrowd = "beside its consumers it is too slow for other work"
	slowServe = "it is late for its consumers"
)

// hampered returns the roles that a cause of demotion affects. Only a store has no need of the outside.
func hampered(cause string) model.Roles {
	switch cause {
	case "":
		return 0
	case noOutside:
		return model.AllRoles &^ model.Store
	case slowFeed: // leading may be what is too much for it, and would be for the next
		return model.AllRoles &^ model.Sequencer
	case SlowDisk: // live consumers are served from memory, but repairs need the disk
		return model.AllRoles &^ model.Edge
	case slowCrowd:
		return model.AllRoles &^ model.Edge
	case slowServe:
		return model.Edge
	case noStores:
		return model.Ingest | model.Edge
	}
	return model.AllRoles
}

// followsLoad reports whether a cause is one that less work could mend.
func followsLoad(cause string) bool { return cause != SlowDisk && cause != noOutside }

// isSymptom reports whether a cause gives way to any other.
func isSymptom(cause string) bool { return cause == slowFeed || cause == slowServe }

// lateness is a wait that the node's peers do not have.
type lateness struct {
	cause string
	wait  time.Duration
	// roles are those that this cause hampers, or a lesser one.
	roles model.Roles
	// stopped is set if no work gets done at all, which no load explains.
	stopped bool
	// urgent is set if the wait cannot be left to a smaller share.
	urgent bool
}

// reports is what the nodes that can be judged have lately said.
type reports struct {
	progress         map[model.NodeID]control.Progress
	late             map[model.NodeID]lateness
	demoted, crowded map[model.NodeID]bool
	// queued has the nodes with a queue on most of their links.
	queued map[model.NodeID]bool
	// strain has the waits that follow load, and the queues that are too short to be late. Symptoms are the waits for the feed, and of consumers.
	strain, symptoms map[model.NodeID]time.Duration
	ratings          map[model.NodeID]Rating // as they were before
}

// findLate finds the nodes that are late now. One that is silent is left to that verdict, and its links count against nobody.
// It also reports whether late links leave every reader too few stores.
func findLate(view *model.View, contacts map[model.NodeID]Contact, ratings map[model.NodeID]Rating) (_ reports, stranded bool) {
	r, floor := reports{map[model.NodeID]control.Progress{}, map[model.NodeID]lateness{}, map[model.NodeID]bool{}, map[model.NodeID]bool{}, map[model.NodeID]bool{}, map[model.NodeID]time.Duration{}, map[model.NodeID]time.Duration{}, ratings}, probeFloor
	throng := throng(view, contacts)
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; c.Silence < DownAfter/2 && c.Vitals.Progress.Uptime > startUp && !c.Node.Resting && !view.Far(n) {
			r.progress[n.ID], r.demoted[n.ID] = c.Vitals.Progress, n.Degraded != "" && !isSymptom(n.Degraded) && (hampered(n.Degraded).Has(model.Edge) || !n.Takes(model.Edge))
			if c.Vitals.MayFillLink() || c.Vitals.Consumers > max(throng, leastCrowd(ratings[n.ID])) {
				r.crowded[n.ID] = true
			}
			if c.Vitals.Progress.Intake > heavyIntake {
				floor = severe
			}
		}
	}
	stranded = r.compareLinks(view, floor)
	r.compare(view, SlowDisk, func(p control.Progress) time.Duration { return p.Disk }, floor, stalledSync)
	r.compare(view, noOutside, func(p control.Progress) time.Duration { return p.Outside }, severe, 0)
	r.compareFeeds(view, contacts, floor)
	r.compareServing(contacts, floor)
	// A starved node's probes are excused, and if it leads, its own feed is never behind. Only a backlog may take all of a node's time.
	for id, p := range r.progress {
		if p.Lost > severe && (floor == probeFloor || r.crowded[id]) {
			r.blame(id, starved, p.Lost, false)
		}
	}
	return r, stranded
}

// throng is the number of consumers that make a crowd: a third more than an edge would have if none were away.
func throng(view *model.View, contacts map[model.NodeID]Contact) int {
	consumers, edges := 0, 0
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; n.Roles.Has(model.Edge) && !view.Far(n) {
			edges++
			if c.alive() {
				consumers += c.Vitals.Consumers
			}
		}
	}
	return 4 * consumers / max(3*edges, 1)
}

// leastCrowd is smaller for a weak node, or the few consumers that it sheds would cost it all the others.
func leastCrowd(r Rating) int {
	if r.Weak {
		return largeCrowd / 2
	}
	return largeCrowd
}

// own takes from a probe's time what a node's busy cores have added.
func (r reports) own(wait time.Duration, id model.NodeID) time.Duration {
	return max(0, wait-stallsInAProbe*r.progress[id].Stall)
}

func (r reports) blame(id model.NodeID, cause string, wait time.Duration, stopped bool) {
	if isSymptom(cause) {
		r.symptoms[id] = max(r.symptoms[id], wait)
	} else if followsLoad(cause) {
		r.strain[id] = max(r.strain[id], wait)
	}
	urgent := !followsLoad(cause) || cause == starved || wait >= crowdsPatience && cause != slowServe
	if r.crowded[id] && !stopped && wait <= crowdsPatience && hampered(cause).Has(model.Edge) {
		if len(r.crowded) > third(len(r.progress)) {
			return // the others have no room for its work
		}
		cause = slowCrowd
	}
	late := r.late[id]
	if late.cause == "" || wait > late.wait && !isSymptom(cause) {
		late.cause = cause
	}
	r.late[id] = lateness{late.cause, max(late.wait, wait), late.roles | hampered(cause), late.stopped || stopped, late.urgent || urgent}
}

func (r reports) urge(id model.NodeID, urgent bool) {
	if late, blamed := r.late[id]; blamed && urgent {
		late.urgent = true
		r.late[id] = late
	}
}

// isLate asks more of a demoted node, which has no work, or a fault that shows only under load would pass.
// Nor does it keep up just because its peers have become as slow.
func isLate(wait, usual, floor time.Duration, demoted bool) bool {
	if demoted {
		return wait > probeFloor+min(usual, severe)
	}
	return usual < severe && wait > floor+peerFactor*usual
}

// usual is what the quickest third of the nodes that have measured a wait take, so that a second fault hides no first.
func (r reports) usual(gauge func(model.NodeID) time.Duration) time.Duration {
	var waits []time.Duration
	for id := range r.progress {
		if wait := gauge(id); wait > 0 {
			waits = append(waits, wait)
		}
	}
	slices.Sort(waits)
	if len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/3]
}

// compare blames the nodes that wait much longer than is usual.
func (r reports) compare(view *model.View, cause string, gauge func(control.Progress) time.Duration, floor, stoppedAt time.Duration) {
	usual := r.usual(func(id model.NodeID) time.Duration { return gauge(r.progress[id]) })
	for _, n := range view.Nodes {
		if wait := r.own(gauge(r.progress[n.ID]), n.ID); wait > 0 && isLate(wait, usual, floor, r.demoted[n.ID] || n.Degraded == cause) {
			r.blame(n.ID, cause, wait, wait >= stoppedAt)
		}
	}
}

// compareFeeds blames the edges that fall behind the feed which their peers follow. One that is just back has the feed to catch up with.
func (r reports) compareFeeds(view *model.View, contacts map[model.NodeID]Contact, floor time.Duration) {
	lag := func(id model.NodeID) time.Duration { return contacts[id].Vitals.Behind }
	floor += feedFloor
	switch edges := model.Count(view.Nodes, func(n model.Node) bool { return !n.Down && lag(n.ID) > 0 }); {
	case edges < 3:
		return
	case surges(contacts):
		floor = surgeFloor
	case edges == 3: // each of the others would get half as many consumers again
		floor = LostAfter
	}
	// Its consumers must also have something to gain.
	floor = max(floor+peerFactor*r.usual(lag), r.usual(func(id model.NodeID) time.Duration { return contacts[id].Vitals.Delay }))
	for _, n := range view.Nodes {
		if _, judged := r.progress[n.ID]; judged && r.ratings[n.ID].Heard > settleTime && lag(n.ID) > floor {
			r.blame(n.ID, slowFeed, lag(n.ID), false)
		}
	}
}

// compareServing blames the edges that keep their typical consumer waiting, while their peers do not.
// A stranger can bring that about, so it is only a strain until a smaller share has been tried.
func (r reports) compareServing(contacts map[model.NodeID]Contact, floor time.Duration) {
	delay := func(id model.NodeID) time.Duration {
		if edge := contacts[id].Vitals; edge.Reading > 0 {
			return max(edge.Delay, time.Microsecond)
		}
		return 0
	}
	if floor += feedFloor; surges(contacts) {
		floor = surgeFloor
	}
	floor += peerFactor * r.usual(delay)
	for id := range r.progress {
		switch {
		case r.ratings[id].Heard <= settleTime || delay(id) <= floor:
		case r.ratings[id].Spent:
			r.blame(id, slowServe, delay(id), false)
		default:
			r.symptoms[id] = max(r.symptoms[id], delay(id))
		}
	}
}

// surges reports whether a third of the bytes are read by nodes with a backlog or a flood.
func surges(contacts map[model.NodeID]Contact) bool {
	intake := map[bool]float64{}
	for _, c := range contacts {
		if c.alive() {
			intake[c.Vitals.Surging] += c.Vitals.Progress.Intake
		}
	}
	return 2*intake[true] > intake[false]
}
