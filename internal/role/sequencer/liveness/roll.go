package liveness

import (
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Monitor is a sequencer's knowledge of the nodes. It is safe for concurrent use.
type Monitor struct {
	*Heartbeats
	judge Judge
}

// NewMonitor begins to listen.
func NewMonitor(now time.Time) *Monitor { return &Monitor{Heartbeats: NewHeartbeats(now)} }

// Observe weighs the newest heartbeats. Call it many times a second.
func (m *Monitor) Observe(view *model.View, now time.Time) {
	contacts, _ := m.All(now)
	m.judge.Observe(now, view, contacts)
}

// Verdicts returns the nodes whose entry in the view is missing or wrong.
func (m *Monitor) Verdicts(view *model.View, voters []model.NodeID, now time.Time) []model.Node {
	contacts, unheard := m.All(now)
	return verdicts(view, contacts, unheard, voters, &m.judge)
}

// UnderLoad reports that some nodes keep their work though they are slow, since too many are.
func (m *Monitor) UnderLoad() bool { return m.judge.UnderLoad() }

// Shares returns what part of an equal load each node is to carry.
func (m *Monitor) Shares() model.Shares { return m.judge.Shares() }

// Roll returns what is known now.
func (m *Monitor) Roll(now time.Time) Roll {
	contacts, unheard := m.All(now)
	return Roll{contacts, unheard, m.judge.Ratings(), m.Shares(), m.judge.Stranded()}
}

// Roll is what is known of the nodes at one moment.
type Roll struct {
	Contacts map[model.NodeID]Contact
	Unheard  time.Duration // the silence of a node with no contact
	Ratings  map[model.NodeID]Rating
	Shares   model.Shares
	// Stranded is set if no reader of hosts reaches enough of the stores that are up.
	Stranded bool
}

// Alive reports whether a node is heard just now.
func (r Roll) Alive(id model.NodeID) bool {
	c, heard := r.Contacts[id]
	return heard && c.alive()
}

// CountAlive is how many are.
func (r Roll) CountAlive() int {
	return model.Count(slices.Collect(maps.Values(r.Contacts)), Contact.alive)
}

// Silence is how long a node has not been heard.
func (r Roll) Silence(id model.NodeID) time.Duration {
	if c, heard := r.Contacts[id]; heard {
		return c.Silence
	}
	return r.Unheard
}

// Trouble is how long a node has been silent or late, up to LostAfter.
func (r Roll) Trouble(id model.NodeID) time.Duration {
	if r.Contacts[id].Gone {
		return LostAfter
	}
	return min(max(r.Silence(id), r.Ratings[id].Lateness), LostAfter)
}

// Sound reports whether a node is not even halfway to a verdict.
func (r Roll) Sound(id model.NodeID) bool { return r.Trouble(id) < DownAfter/2 }

// Unanswered is how long a node that is alive has kept another's probe waiting. Its own calls may well get through.
func (r Roll) Unanswered(id, caller model.NodeID) time.Duration {
	for _, link := range r.Contacts[caller].Vitals.Progress.Links {
		if link.Peer == id {
			return min(link.Delay, r.Ratings[id].Heard)
		}
	}
	return 0
}

// SameRegion is the most that a round trip between the zones of one region takes.
const SameRegion = 25 * time.Millisecond

// Distant reports whether one node has found another's zone to be in another region.
func (r Roll) Distant(view *model.View, from model.NodeID, n model.Node) bool {
	return slices.ContainsFunc(r.Contacts[from].Vitals.Progress.Distances, func(to control.LinkDelay) bool {
		peer, _ := view.Node(to.Peer)
		return to.Delay > SameRegion && peer.SharesZone(&n)
	})
}

// Unstored returns the readers of hosts whose events wait for stores that are up and have room.
func (r Roll) Unstored(view *model.View) (readers []model.NodeID) {
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) && r.Contacts[n.ID].Vitals.Unstored && !view.LacksStores() {
			readers = append(readers, n.ID)
		}
	}
	return readers
}

// Witnesses returns a few hosts that nodes hear just now, for one that hears none to test its way out by.
func (r Roll) Witnesses() (hosts []string) {
	const enough = 3
	for _, c := range r.Contacts {
		if heard := c.Vitals.Progress.Heard; heard != "" && c.Silence < DownAfter/2 && len(hosts) < enough {
			hosts = append(hosts, heard)
		}
	}
	return hosts
}
