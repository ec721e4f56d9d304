package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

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

// charge is the delay that is held against the culprits: a node's median, or a zone's worst.
// Every batch may wait for a zone, and its nodes must go together, or work would pass from one to the next.
func (l links) charge(culprits []model.NodeID) time.Duration {
	var delays []time.Duration
	for _, id := range culprits {
		delays = slices.AppendSeq(delays, maps.Values(l[id]))
	}
	slices.Sort(delays)
	if len(culprits) > 1 {
		return delays[len(delays)-1]
	}
	return delays[(len(delays)-1)/2]
}

// suspect is a node or a zone, and its links to all others.
type suspect struct {
	nodes     []model.NodeID
	late, all int
}

func newSuspect(nodes []model.NodeID, late, all links) suspect {
	return suspect{nodes, late.leaving(nodes), all.leaving(nodes)}
}

func (l links) leaving(nodes []model.NodeID) (count int) {
	for _, id := range nodes {
		for peer := range l[id] {
			if !slices.Contains(nodes, peer) {
				count++
			}
		}
	}
	return count
}

func (s suspect) compare(other suspect) int { return cmp.Compare(s.late*other.all, other.late*s.all) }

// culprits returns the node that best explains the late links, or the nodes of a zone that does so better, or none.
// Judged one by one, a slow zone's nodes would hide behind their quick links to each other.
func culprits(view *model.View, late, all links, ratings map[model.NodeID]Rating) []model.NodeID {
	var worst suspect
	plausible := func(s suspect) bool { return s.late >= 2 && 2*s.late >= s.all }
	for _, id := range slices.Sorted(maps.Keys(late)) {
		s := newSuspect([]model.NodeID{id}, late, all)
		if !plausible(s) {
			continue
		}
		if n, _ := view.Node(id); n.Degraded == slowLinks { // so that one chance delay does not shift the blame
			s.late = min(s.late+1, s.all)
		}
		if worst.nodes == nil || cmp.Or(s.compare(worst), cmp.Compare(ratings[id].Lateness, ratings[worst.nodes[0]].Lateness)) >= 0 {
			worst = s
		}
	}
	zones, votes := map[model.Zone][]model.NodeID{}, map[model.Zone]int{}
	for _, n := range view.Nodes {
		if n.Zone != "" && all[n.ID] != nil {
			zones[n.Zone] = append(zones[n.Zone], n.ID)
			if n.Voter {
				votes[n.Zone]++
			}
		}
	}
	// Of two zones with a slow link between them, the one with fewer votes gives way.
	for _, zone := range slices.SortedFunc(maps.Keys(zones), func(a, b model.Zone) int { return cmp.Or(cmp.Compare(votes[a], votes[b]), cmp.Compare(a, b)) }) {
		if s := newSuspect(zones[zone], late, all); plausible(s) && 2*len(s.nodes) <= len(all) && cmp.Or(s.compare(worst), cmp.Compare(s.late, worst.late)) > 0 {
			worst = s
		}
	}
	return worst.nodes
}

// compareLinks blames few nodes for many late links: first those with the largest share of them, or else
// with the most lateness, whose links then count against nobody else. One late link alone says nothing of either end,
// unless a node can then get none of its work done, for want of the leader or of stores.
func (r reports) compareLinks(view *model.View, floor time.Duration) (allStranded bool) {
	all, silent := links{}, links{}
	for id, p := range r.progress {
		for _, link := range p.Links {
			if _, judged := r.progress[link.Peer]; judged {
				all.note(id, link.Peer, link.Delay)
				all.note(link.Peer, id, link.Delay)
			}
			if delay := r.own(r.own(link.Delay, id), link.Peer); delay >= DownAfter/2 && !slices.Contains(p.Queued, link.Peer) {
				silent.note(id, link.Peer, delay)
				silent.note(link.Peer, id, delay)
			}
		}
	}
	if len(all) == 0 {
		return false
	}
	r.findQueues(all, floor)
	usual, late := all.usual(), links{}
	for id, peers := range all {
		for peer, delay := range peers {
			if delay = r.own(r.own(delay, id), peer); isLate(delay, usual, floor, r.demoted[id] || r.demoted[peer]) {
				late.note(id, peer, delay)
			}
		}
	}
	// A node has stopped if most of the links that are held against it are silent.
	blame := func(id model.NodeID, cause string, delay time.Duration, peers ...model.NodeID) {
		r.blame(id, cause, delay, 2*model.Count(peers, func(peer model.NodeID) bool { return silent[id][peer] > 0 }) > len(peers))
	}
	for len(late) > 0 {
		worst := culprits(view, late, all, r.ratings)
		if worst == nil {
			break
		}
		delay, broken := late.charge(worst), r.allSevere(worst, all)
		for _, id := range worst {
			if len(late[id]) > 0 {
				blame(id, slowLinks, delay, slices.Collect(maps.Keys(late[id]))...)
				r.urge(id, broken)
			}
			delete(late, id)
		}
		for _, peers := range late {
			maps.DeleteFunc(peers, func(id model.NodeID, _ time.Duration) bool { return slices.Contains(worst, id) })
		}
	}
	for id, peers := range late {
		// A leader that is nearly as late for most others explains it, though its own stalls may excuse those links.
		if leader := r.progress[id].Leader; r.spoils(peers[leader], leader) && (len(all[leader]) == 1 || all[id][leader] > peerFactor*all.charge([]model.NodeID{leader})) {
			blame(id, slowLinks, peers[leader], leader)
		}
	}
	if r.compareWriters(view, all, late, blame) {
		return true // a demoted store may be the one that they reach
	}
	for id, peers := range late {
		for peer, delay := range peers {
			// While a link that would carry its events is silent, it would only be demoted again.
			if n, _ := view.Node(peer); r.demoted[id] && silent[id][peer] > 0 && (n.Roles.Has(model.Store) || peer == r.progress[id].Leader) {
				blame(id, slowLinks, delay, peer)
			}
		}
	}
	return false
}

// allSevere reports whether even the quickest link from some nodes to the others spoils the feed. On a full link, only a probe that was lost takes so long.
func (r reports) allSevere(nodes []model.NodeID, all links) bool {
	for _, id := range nodes {
		for peer, delay := range all[id] {
			if !slices.Contains(nodes, peer) && r.own(r.own(delay, id), peer) < severe {
				return false
			}
		}
	}
	return true
}

// findQueues finds the nodes whose own link is full. That delays even the quickest of their probes, long before any is late.
// Busy cores do so too, on one node after another, so their part is left out.
func (r reports) findQueues(all links, floor time.Duration) {
	for id, peers := range all {
		if queue := r.own(slices.Min(slices.Collect(maps.Values(peers))), id); len(peers) > 1 && queue > floor-probeFloor+queueFloor {
			r.strain[id] = queue
		}
		var delays []time.Duration
		for peer, delay := range peers {
			delays = append(delays, r.own(r.own(delay, id), peer))
		}
		r.queued[id] = slices.Sorted(slices.Values(delays))[(len(delays)-1)/2] > floor-probeFloor+queueFloor
	}
}

// spoils reports whether a link to a peer is too late to carry the feed.
func (r reports) spoils(delay time.Duration, peer model.NodeID) bool {
	return delay > severe && !r.crowded[peer] || delay > crowdsPatience
}

// compareWriters blames the readers of hosts whose late links leave them too few stores, if another has enough.
func (r reports) compareWriters(view *model.View, all, late links, blame func(model.NodeID, string, time.Duration, ...model.NodeID)) (allStranded bool) {
	stranded, others, need := map[model.NodeID]time.Duration{}, false, view.Need()
	for _, writer := range view.Nodes {
		if !writer.Takes(model.Ingest) {
			continue
		}
		timely, delays := []model.NodeID(nil), []time.Duration(nil)
		for _, store := range view.Nodes {
			switch _, probed := all[writer.ID][store.ID]; {
			case !store.Takes(model.Store) || store.Full || r.late[store.ID].cause != "" && !r.demoted[store.ID]:
			case r.spoils(late[writer.ID][store.ID], store.ID):
				delays = append(delays, late[writer.ID][store.ID])
			case probed || store.ID == writer.ID:
				timely = append(timely, store.ID)
			}
		}
		if view.Spread(model.Among(timely)).Covers(need) {
			others = true
		} else if len(delays) > 0 {
			stranded[writer.ID] = slices.Min(delays)
		}
	}
	for id, delay := range stranded {
		if others {
			blame(id, noStores, delay, slices.Collect(maps.Keys(late[id]))...)
		}
	}
	return len(stranded) > 0 && !others
}
