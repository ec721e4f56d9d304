package plan

import (
	"cmp"
	"maps"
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
	// An edge that sends consumers more than heavyOutput has a sound link, which is at worst full. That is for the budget to mend.
	heavyOutput, fullLinkFloor = 100e6, time.Second
	// stallsInAProbe is how often a probe waits for a core at each end.
	stallsInAProbe = 2
)

// The causes of a demotion, as the view has them.
const (
	slowDisk  = "its disk syncs slowly"
	slowLinks = "its links to other nodes are slow"
	noOutside = "it cannot reach the hosts"
	noStores  = "it reaches too few stores"
)

// hampered returns the roles that a cause of demotion affects. Only a store has no need of the outside.
func hampered(cause string) model.Roles {
	switch cause {
	case "":
		return 0
	case noOutside:
		return model.AllRoles &^ model.Store
	case noStores:
		return model.Ingest | model.Edge
	}
	return model.AllRoles
}

// lateness is a wait that the node's peers do not have.
type lateness struct {
	cause string
	wait  time.Duration
}

// reports is what the nodes that can be judged have lately said.
type reports struct {
	progress         map[model.NodeID]control.Progress
	late             map[model.NodeID]lateness
	demoted, crowded map[model.NodeID]bool
}

// findLate returns the nodes that are late now. One that is silent is left to that verdict, and its links count against nobody.
// It also reports whether late links leave every reader too few stores.
func findLate(view *model.View, contacts map[model.NodeID]Contact, standings map[model.NodeID]Standing) (_ map[model.NodeID]lateness, stranded bool) {
	r, floor := reports{map[model.NodeID]control.Progress{}, map[model.NodeID]lateness{}, map[model.NodeID]bool{}, map[model.NodeID]bool{}}, probeFloor
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; c.Silence < DownAfter/2 && c.Vitals.Progress.Uptime > startUp && !c.Node.Resting {
			r.progress[n.ID], r.demoted[n.ID] = c.Vitals.Progress, n.Degraded != ""
			r.crowded[n.ID] = c.Vitals.Output > heavyOutput
			if c.Vitals.Progress.Intake > heavyIntake {
				floor = severe
			}
		}
	}
	stranded = r.compareLinks(view, floor, standings)
	r.compare(slowDisk, func(p control.Progress) time.Duration { return p.Disk }, floor)
	r.compare(noOutside, func(p control.Progress) time.Duration { return p.Outside }, severe)
	return r.late, stranded
}

// own takes from a probe's time what a node's busy cores have added.
func (r reports) own(wait time.Duration, id model.NodeID) time.Duration {
	return max(0, wait-stallsInAProbe*r.progress[id].Stall)
}

func (r reports) blame(id model.NodeID, cause string, wait time.Duration) {
	if wait > r.late[id].wait {
		r.late[id] = lateness{cause, wait}
	}
}

// isLate asks more of a demoted node, which has no work, or a fault that shows only under load would pass.
func isLate(wait, usual, floor time.Duration, demoted bool) bool {
	if demoted {
		return wait > probeFloor+usual
	}
	return usual < severe && wait > floor+peerFactor*usual
}

// compare blames the nodes that wait much longer than the median of those that have measured a wait.
func (r reports) compare(cause string, gauge func(control.Progress) time.Duration, floor time.Duration) {
	var waits []time.Duration
	for _, p := range r.progress {
		if wait := gauge(p); wait > 0 {
			waits = append(waits, wait)
		}
	}
	slices.Sort(waits)
	for id, p := range r.progress {
		if wait := r.own(gauge(p), id); wait > 0 && isLate(wait, waits[(len(waits)-1)/2], floor, r.demoted[id]) {
			r.blame(id, cause, wait)
		}
	}
}

// links holds, under both its ends, the worse of the two reports of each link.
type links map[model.NodeID]map[model.NodeID]time.Duration

func (l links) note(from, to model.NodeID, delay time.Duration) {
	if l[from] == nil {
		l[from] = map[model.NodeID]time.Duration{}
	}
	l[from][to] = max(l[from][to], delay)
}

// usual is low in the order, since one node of three has two links of the three.
func (l links) usual() time.Duration {
	var delays []time.Duration
	for _, peers := range l {
		delays = slices.AppendSeq(delays, maps.Values(peers))
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/4]
}

// compareLinks blames few nodes for many late links: first the one with the largest share of them, or else
// with the most debt, whose links then count against nobody else. One late link alone says nothing of either end,
// unless a node can then get none of its work done, for want of the leader or of stores.
func (r reports) compareLinks(view *model.View, floor time.Duration, standings map[model.NodeID]Standing) (allStranded bool) {
	all := links{}
	for id, p := range r.progress {
		for _, link := range p.Links {
			if _, judged := r.progress[link.Peer]; judged {
				all.note(id, link.Peer, link.Delay)
				all.note(link.Peer, id, link.Delay)
			}
		}
	}
	if len(all) == 0 {
		return false
	}
	usual, late := all.usual(), links{}
	for id, peers := range all {
		for peer, delay := range peers {
			if delay = r.own(r.own(delay, id), peer); isLate(delay, usual, floor, r.demoted[id] || r.demoted[peer]) {
				late.note(id, peer, delay)
			}
		}
	}
	share := func(id model.NodeID) float64 { return float64(len(late[id])) / float64(len(all[id])) }
	for {
		suspects := slices.DeleteFunc(slices.Collect(maps.Keys(late)), func(id model.NodeID) bool { return len(late[id]) < 2 || share(id) < 0.5 })
		if len(suspects) == 0 {
			break
		}
		worst := slices.MaxFunc(suspects, func(a, b model.NodeID) int {
			return cmp.Or(cmp.Compare(share(a), share(b)), cmp.Compare(standings[a].Debt, standings[b].Debt), cmp.Compare(a, b))
		})
		delays := slices.Sorted(maps.Values(late[worst]))
		r.blameLinks(worst, delays[(len(delays)-1)/2])
		for _, peers := range late {
			delete(peers, worst)
		}
		delete(late, worst)
	}
	for id, peers := range late {
		if leader := r.progress[id].Leader; r.spoils(peers[leader], leader) {
			r.blameLinks(id, peers[leader])
		}
	}
	if r.compareWriters(view, all, late) {
		return true // a demoted store may be the one that they reach
	}
	for id, peers := range late {
		for peer, delay := range peers {
			// While a link that would carry its events is late, it would only be demoted again.
			if n, _ := view.Node(peer); r.demoted[id] && (n.Roles.Has(model.Store) || peer == r.progress[id].Leader) {
				r.blameLinks(id, delay)
			}
		}
	}
	return false
}

// spoils reports whether a link to a peer is too late to carry the feed.
func (r reports) spoils(delay time.Duration, peer model.NodeID) bool {
	return delay > severe && !r.crowded[peer] || delay > fullLinkFloor
}

// compareWriters blames the readers of hosts whose late links leave them too few stores, if another has enough.
func (r reports) compareWriters(view *model.View, all, late links) (allStranded bool) {
	stranded, others := map[model.NodeID]time.Duration{}, false
	for _, writer := range view.Nodes {
		if !writer.Takes(model.Ingest) {
			continue
		}
		timely, delays := 0, []time.Duration(nil)
		for _, store := range view.Nodes {
			switch _, probed := all[writer.ID][store.ID]; {
			case !store.Takes(model.Store) || store.Full || r.late[store.ID].cause != "" && !r.demoted[store.ID]:
			case r.spoils(late[writer.ID][store.ID], store.ID):
				delays = append(delays, late[writer.ID][store.ID])
			case probed || store.ID == writer.ID:
				timely++
			}
		}
		if timely >= view.SyncCopies {
			others = true
		} else if len(delays) > 0 {
			stranded[writer.ID] = slices.Min(delays)
		}
	}
	for id, delay := range stranded {
		if others && r.spoils(delay, id) {
			r.blame(id, noStores, delay)
		}
	}
	return len(stranded) > 0 && !others
}

func (r reports) blameLinks(id model.NodeID, delay time.Duration) {
	if !r.crowded[id] || delay > fullLinkFloor {
		r.blame(id, slowLinks, delay)
	}
}
