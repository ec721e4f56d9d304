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
	// With so many peers that keep up for each edge that does not, none gets more than a third more work.
	promptPerLate = 3
)

// compareFeeds blames the few edges that fall behind the feed which their peers follow. A machine that is short of cores
// has its probes excused, and only this shows it. Where many are behind, or few could take the work, it is load, and moves nothing.
func (r reports) compareFeeds(view *model.View, contacts map[model.NodeID]Contact, floor time.Duration) {
	lags, sorted, spent := map[model.NodeID]time.Duration{}, []time.Duration(nil), 0
	for _, n := range view.Nodes {
		if _, judged := r.progress[n.ID]; judged && contacts[n.ID].Vitals.Behind > 0 {
			lags[n.ID], sorted = contacts[n.ID].Vitals.Behind, append(sorted, contacts[n.ID].Vitals.Behind)
		}
	}
	slices.Sort(sorted)
	var late []model.NodeID
	prompt := 0
	for _, n := range view.Nodes {
		lag, follows := lags[n.ID]
		switch {
		case follows && isLate(lag, sorted[(len(sorted)-1)/2], feedFloor+floor, false):
			late, spent = append(late, n.ID), spent+1
		case n.Degraded != "" && !n.Down && !n.Takes(model.Edge):
			spent++
		case follows && lag < severe && n.Takes(model.Edge):
			prompt++
		}
	}
	for _, id := range late {
		if prompt >= promptPerLate*spent && !r.crowded[id] && !surges(contacts) {
			was := r.late[id] // a slow feed is only a symptom, so any other cause keeps its name
			r.late[id] = lateness{cmp.Or(was.cause, slowFeed), max(was.wait, lags[id]), was.roles | hampered(slowFeed)}
		}
	}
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
