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
	// A wait is late once it passes a floor and peerFactor times what is usual among the peers.
	peerFactor = 3
	// probeFloor is for probes, and workFloor for real work, which has more steps.
	probeFloor = 40 * time.Millisecond
	workFloor  = 200 * time.Millisecond
	// severe is a wait that spoils the feed. If the usual one is, all are slow and none is late.
	severe = 250 * time.Millisecond
	// busyCPU marks a node whose waits may be of the cluster's own making. To demote it would only pass
	// its load on. A bad link or disk keeps work from a node, which then stops being busy.
	busyCPU = 0.75
	// brokenLink is a delay that no load explains.
	brokenLink = time.Second
)

// lateness is a wait that the node's peers do not have.
type lateness struct {
	cause string
	// weight is 1 for a severe wait. Each further kind of wait adds up to a half, since it makes the case surer.
	weight float64
}

// reports is what the nodes that can be judged have lately said.
type reports struct {
	progress map[model.NodeID]control.Progress
	busy     map[model.NodeID]bool
	late     map[model.NodeID]lateness
}

func gather(view *model.View, contacts map[model.NodeID]Contact) reports {
	r := reports{map[model.NodeID]control.Progress{}, map[model.NodeID]bool{}, map[model.NodeID]lateness{}}
	intake, draining := 0.0, false
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; c.Silence < staleAfter && c.Vitals.Progress.Uptime > startUp && !c.Node.Resting {
			r.progress[n.ID] = c.Vitals.Progress
			intake, draining = intake+c.Vitals.Progress.Intake, draining || c.Vitals.CreditUsed
		}
	}
	others := float64(max(view.Taking(model.Ingest)-1, 1))
	for id, p := range r.progress {
		r.busy[id] = draining || p.CPU > busyCPU || p.Intake > max(2*(intake-p.Intake)/others, lightIntake)
	}
	return r
}

// lightIntake strains no machine, however little the others read.
const lightIntake = 16 << 20

// findLate returns the nodes that are late now.
func findLate(view *model.View, contacts map[model.NodeID]Contact, leader model.NodeID, debt func(model.NodeID) time.Duration) map[model.NodeID]lateness {
	r := gather(view, contacts)
	r.compareLinks(leader, debt)
	r.compare("its disk syncs slowly", func(p control.Progress) time.Duration { return p.Disk }, probeFloor, severe)
	r.compare("it cannot reach the hosts", func(p control.Progress) time.Duration { return p.Outside }, workFloor, workFloor)
	const never = time.Hour
	r.compare("its hosts' events are sequenced late", batches, workFloor, never)
	r.compare("it gets the feed late", func(p control.Progress) time.Duration { return p.Feed }, workFloor, never)
	// All batches wait for the leader, so none stands out. That counts against a leader that is late itself.
	if usual := r.usual(batches); usual > workFloor && r.late[leader].weight > 0 {
		r.blame(leader, "", usual)
	}
	return r.late
}

func batches(p control.Progress) time.Duration { return p.Batches }

func (r reports) blame(id model.NodeID, cause string, wait time.Duration) {
	known, weight := r.late[id], min(1, float64(wait)/float64(severe))
	r.late[id] = lateness{cmp.Or(known.cause, cause), max(known.weight, weight) + min(known.weight, weight)/2}
}

func isLate(wait, usual, floor time.Duration) bool {
	return usual < severe && wait > floor+peerFactor*usual
}

// usual is the median of the nodes that have measured a wait.
func (r reports) usual(gauge func(control.Progress) time.Duration) time.Duration {
	var waits []time.Duration
	for _, p := range r.progress {
		if wait := gauge(p); wait > 0 {
			waits = append(waits, wait)
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}

// compare blames the nodes that wait much longer than is usual.
func (r reports) compare(cause string, gauge func(control.Progress) time.Duration, floor, busyFloor time.Duration) {
	usual := r.usual(gauge)
	for id, p := range r.progress {
		if wait := gauge(p); isLate(wait, usual, busyFloor) || !r.busy[id] && isLate(wait, usual, floor) {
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

func (r reports) linkFloor(suspect, peer model.NodeID) time.Duration {
	switch {
	case r.progress[suspect].CPU > busyCPU:
		return brokenLink
	case r.busy[suspect] || r.busy[peer]:
		return severe
	}
	return probeFloor
}

// compareLinks blames few nodes for many late links: first the one with the largest share of them,
// whose links then count against nobody else. One late link alone says nothing of either end.
func (r reports) compareLinks(leader model.NodeID, debt func(model.NodeID) time.Duration) {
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
		return
	}
	usual, late := all.usual(), links{}
	for id, peers := range all {
		for peer, delay := range peers {
			if isLate(delay, usual, r.linkFloor(id, peer)) {
				late.note(id, peer, delay)
			}
		}
	}
	share := func(id model.NodeID) float64 { return float64(len(late[id])) / float64(len(all[id])) }
	// Of two sides that cannot reach each other, the leader's stays. Otherwise the blame stays where it has been.
	suspicion := func(id model.NodeID) time.Duration {
		if late[id][leader] > 0 {
			return debt(id) + debtLimit
		}
		return debt(id)
	}
	for {
		maps.DeleteFunc(late, func(id model.NodeID, peers map[model.NodeID]time.Duration) bool {
			return len(peers) < 2 || share(id) < 0.5
		})
		if len(late) == 0 {
			return
		}
		worst := slices.MaxFunc(slices.Collect(maps.Keys(late)), func(a, b model.NodeID) int {
			return cmp.Or(cmp.Compare(share(a), share(b)), cmp.Compare(suspicion(a), suspicion(b)), cmp.Compare(a, b))
		})
		delays := slices.Sorted(maps.Values(late[worst]))
		r.blame(worst, "its links to other nodes are slow", delays[(len(delays)-1)/2])
		for _, peers := range late {
			delete(peers, worst)
		}
		delete(late, worst)
	}
}
