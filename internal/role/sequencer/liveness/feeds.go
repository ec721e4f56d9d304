package liveness

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// feedFloor is what a sound feed may take beyond a probe.
	feedFloor = 150 * time.Millisecond
	// Load excuses a feed until its consumers could only just move in time. A drain excuses it for as long as it waits for an edge.
	loadFloor, surgeFloor = LostAfter, 2500 * time.Millisecond
	// With so many peers that keep up for each edge that does not, none gets more than a third more work.
	// For an edge that is past every excuse they take half more, as they must when a zone is lost.
	promptPerLate, othersPerHopeless = 3, 2
)

// compareFeeds blames the few edges that fall behind the feed which their peers follow. A machine that is short of cores
// has its probes excused, and only this shows it. Where many are behind, or few could take the work, it is load, and moves nothing.
func (r reports) compareFeeds(view *model.View, contacts map[model.NodeID]Contact, floor time.Duration) {
	lag := func(n model.Node) time.Duration { return contacts[n.ID].Vitals.Behind }
	following := slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool {
		_, judged := r.progress[n.ID]
		return !judged || lag(n) == 0
	})
	if len(following) == 0 {
		return
	}
	slices.SortStableFunc(following, func(a, b model.Node) int { return cmp.Compare(lag(b), lag(a)) })
	usual, excused, surging := lag(following[len(following)/2]), loadFloor, surges(contacts)
	if surging {
		excused = surgeFloor
	}
	late := func(n model.Node) bool { return isLate(lag(n), usual, feedFloor+floor, false) }
	hopeless := func(n model.Node) bool { return lag(n) > excused+peerFactor*usual }
	gone := func(n model.Node) bool { return n.Degraded != "" && !n.Down && !n.Takes(model.Edge) }
	// An edge can follow the feed with no time left for its consumers.
	hasRoom := func(n model.Node) bool {
		return n.Takes(model.Edge) && contacts[n.ID].Vitals.Delay <= surgeFloor+peerFactor*usual
	}
	prompt := model.Count(following, func(n model.Node) bool { return hasRoom(n) && !late(n) && lag(n) < severe })
	others := model.Count(following, func(n model.Node) bool { return hasRoom(n) && !hopeless(n) })
	spent := model.Count(view.Nodes, gone)
	few := prompt >= promptPerLate*(spent+model.Count(following, func(n model.Node) bool { return late(n) && !gone(n) }))
	for _, n := range following { // the worst first
		if hopeless(n) && !gone(n) {
			spent++
		}
		switch outlier := late(n) && few && !surging; {
		case hopeless(n) && others >= othersPerHopeless*spent, outlier && !r.crowded[n.ID]:
			r.blameFeed(n.ID, slowFeed, lag(n))
		case outlier && r.dispensable[n.ID]:
			r.blameFeed(n.ID, slowCrowd, lag(n))
		}
	}
}

// blameFeed leaves any other cause its name, since a slow feed is only a symptom.
func (r reports) blameFeed(id model.NodeID, cause string, lag time.Duration) {
	was := r.late[id]
	r.late[id] = lateness{cmp.Or(was.cause, cause), max(was.wait, lag), was.roles | hampered(cause)}
}

// surges reports whether a third of the bytes are read by nodes with a backlog or a flood. Those go as fast as the slowest edge allows, so one always lags.
func surges(contacts map[model.NodeID]Contact) bool {
	intake := map[bool]float64{}
	for _, c := range contacts {
		if c.alive() {
			intake[c.Vitals.Surging] += c.Vitals.Progress.Intake
		}
	}
	return 2*intake[true] > intake[false]
}
