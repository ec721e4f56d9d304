package liveness

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A probe is late once it passes a floor and peerFactor times what is usual among the peers.
	peerFactor = 3
	probeFloor = 40 * time.Millisecond
	// severe is a wait that spoils the feed. If the usual one is, all are slow and none is late.
	severe = 250 * time.Millisecond
	// A node that reads more than heavyIntake bytes a second builds queues in sound links and disks, so the floor is then severe.
	heavyIntake = 24 << 20
	// fullLinkFloor is for an edge whose consumers may fill its link.
	fullLinkFloor = time.Second
	// A largeCrowd can use up a link's packets, however few bytes it wants.
	largeCrowd = 500
	// stallsInAProbe is how often a probe waits for a core at each end.
	stallsInAProbe = 2
)

// The causes of a demotion, as the view has them.
const (
	SlowDisk  = "its disk syncs slowly"
	slowLinks = "its links to other nodes are slow"
	slowFeed  = "it cannot follow the feed as its peers do"
	noOutside = "it cannot reach the hosts"
	noStores  = "it reaches too few stores"
	slowCrowd = "beside its consumers it is too slow for other work"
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
	case noStores:
		return model.Ingest | model.Edge
	}
	return model.AllRoles
}

// lateness is a wait that the node's peers do not have.
type lateness struct {
	cause string
	wait  time.Duration
	// roles are those that this cause hampers, or a lesser one.
	roles model.Roles
}

// reports is what the nodes that can be judged have lately said.
type reports struct {
	progress         map[model.NodeID]control.Progress
	late             map[model.NodeID]lateness
	demoted, crowded map[model.NodeID]bool
	// dispensable are the crowded stores whose work others have room for.
	dispensable map[model.NodeID]bool
}

// findLate finds the nodes that are late now. One that is silent is left to that verdict, and its links count against nobody.
// It also reports whether late links leave every reader too few stores.
func findLate(view *model.View, contacts map[model.NodeID]Contact, standings map[model.NodeID]Standing) (_ reports, stranded bool) {
	r, floor := reports{map[model.NodeID]control.Progress{}, map[model.NodeID]lateness{}, map[model.NodeID]bool{}, map[model.NodeID]bool{}, nil}, probeFloor
	throng := throng(view, contacts)
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; c.Silence < DownAfter/2 && c.Vitals.Progress.Uptime > startUp && !c.Node.Resting && !view.Far(n) {
			r.progress[n.ID], r.demoted[n.ID] = c.Vitals.Progress, n.Degraded != "" && n.Degraded != slowFeed && (hampered(n.Degraded).Has(model.Edge) || !n.Takes(model.Edge))
			r.crowded[n.ID] = c.Vitals.MayFillLink() || c.Vitals.Consumers > throng
			if c.Vitals.Progress.Intake > heavyIntake {
				floor = severe
			}
		}
	}
	r.dispensable = r.dispensableStores(view)
	stranded = r.compareLinks(view, floor, standings)
	r.compare(view, SlowDisk, func(p control.Progress) time.Duration { return p.Disk }, floor)
	r.compare(view, noOutside, func(p control.Progress) time.Duration { return p.Outside }, severe)
	r.compareFeeds(view, contacts, floor)
	return r, stranded
}

// own takes from a probe's time what a node's busy cores have added.
func (r reports) own(wait time.Duration, id model.NodeID) time.Duration {
	return max(0, wait-stallsInAProbe*r.progress[id].Stall)
}

func (r reports) blame(id model.NodeID, cause string, wait time.Duration) {
	late := r.late[id]
	if late.roles |= hampered(cause); wait > late.wait {
		late.cause, late.wait = cause, wait
	}
	r.late[id] = late
}

// isLate asks more of a demoted node, which has no work, or a fault that shows only under load would pass.
func isLate(wait, usual, floor time.Duration, demoted bool) bool {
	if demoted {
		return wait > probeFloor+usual
	}
	return usual < severe && wait > floor+peerFactor*usual
}

// usual is the median among the nodes that have measured a wait.
func (r reports) usual(gauge func(control.Progress) time.Duration) time.Duration {
	var waits []time.Duration
	for _, p := range r.progress {
		if wait := gauge(p); wait > 0 {
			waits = append(waits, wait)
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/2]
}

// compare blames the nodes that wait much longer than is usual.
func (r reports) compare(view *model.View, cause string, gauge func(control.Progress) time.Duration, floor time.Duration) {
	usual := r.usual(gauge)
	for _, n := range view.Nodes {
		if wait := r.own(gauge(r.progress[n.ID]), n.ID); wait > 0 && isLate(wait, usual, floor, r.demoted[n.ID] || n.Degraded == cause) {
			r.blame(n.ID, cause, wait)
		}
	}
}
