package plan

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// debtLimit is how long a node may be severely late. One that is less late has longer in
	// proportion, and the debt is paid off at a part of that speed, so that fits of lateness add up.
	debtLimit = 700 * time.Millisecond
	payBack   = 4
	// Each demotion slows the next for a while, since trouble that follows the work is overload.
	// The nodes of one fault are demoted within sameFault.
	sameFault, unrestLasts = time.Second, 30 * time.Second
	// startUp is how long a new process is not judged.
	startUp = 2 * time.Second

	// A demoted node must be on time for a rest, which doubles with each setback, and then under a test load.
	firstRest, maxRest = 2 * time.Second, 5 * time.Minute
	testLength         = 3 * time.Second
	// slipLimit is the debt that ends a rest or a test.
	slipLimit = debtLimit / 4
	// forgiveAfter is how long it takes for one setback to be forgotten.
	forgiveAfter = 5 * time.Minute
	// A node that is back gets its full share of hosts over so many rests.
	rampRests = 4
	// maxTestRate spares the peers, who carry the test beside their work.
	maxTestRate = 64 << 20
)

// Judge demotes the nodes that lag behind their peers, and decides when they have earned their work back.
// Every sequencer keeps one, so that a new leader knows at once who lags. The view holds the verdicts.
// The zero value is ready for use.
type Judge struct {
	records map[model.NodeID]*record
	at      time.Time
}

type record struct {
	cause    string // why the node is demoted, if it is
	debt     time.Duration
	setbacks int
	demoted  time.Time
	// since is when the rest began or, if the node is not demoted, when it was last away from its work.
	since time.Time
}

func (r *record) rest() time.Duration { return min(firstRest<<min(max(r.setbacks-1, 0), 10), maxRest) }

func (r *record) inTest(now time.Time) bool { return r.cause != "" && now.Sub(r.since) >= r.rest() }

// Observe takes the newest heartbeats. Call it many times a second. Leader is 0 unless this node leads.
func (j *Judge) Observe(now time.Time, view *model.View, contacts map[model.NodeID]Contact, leader model.NodeID) {
	elapsed := min(now.Sub(j.at), debtLimit/4) // a leader that stalled saw nothing meanwhile
	known := j.records
	j.at, j.records = now, make(map[model.NodeID]*record, len(view.Nodes))
	for _, n := range view.Nodes {
		j.records[n.ID] = known[n.ID]
		if known[n.ID] == nil {
			j.records[n.ID] = new(record)
			j.records[n.ID].adopt(n.Degraded, now)
		}
	}
	late := findLate(view, contacts, leader, j.debt)
	recent := func(n model.Node) bool {
		ago := now.Sub(j.records[n.ID].demoted)
		return !n.Down && ago > sameFault && ago < unrestLasts
	}
	unrest := count(view.Nodes, recent)
	away := count(view.Nodes, func(n model.Node) bool { return recent(n) && j.records[n.ID].cause != "" })
	for id, l := range late {
		if j.records[id].cause != "" {
			continue
		}
		// A node with cores to spare is excused only while it carries a demoted one's work, and the leader not even
		// then, since everyone waits for it. A follower's count matters once it takes over, so it keeps up with the leader's.
		switch {
		case contacts[id].Vitals.Progress.CPU > busyCPU:
			late[id] = lateness{l.cause, l.weight / float64(1+2*unrest)}
		case id != leader && leader != 0:
			late[id] = lateness{l.cause, l.weight / float64(1+2*away)}
		}
	}
	for _, n := range view.Nodes {
		r := j.records[n.ID]
		c, heard := contacts[n.ID]
		switch {
		case heard && c.Silence <= DownAfter && c.Vitals.Progress.Uptime <= startUp:
			*r = record{since: r.since} // an operator who mends a machine restarts it
		case leader == 0:
			r.charge(elapsed, late[n.ID])
			r.adopt(n.Degraded, now)
		case r.cause != "":
			r.recover(now, elapsed, late[n.ID], n.Down)
		default:
			r.work(now, elapsed, late[n.ID], j.mayDemote(view))
		}
		if n.Down {
			r.since = now
		}
	}
}

// adopt follows the leader's verdict. A rest begins again with the next leader.
func (r *record) adopt(cause string, now time.Time) {
	switch {
	case r.cause != "":
		r.cause, r.debt, r.since = cause, 0, now
	case cause != "":
		r.demote(cause, now)
	}
}

// debt counts a demoted node as deepest in it.
func (j *Judge) debt(id model.NodeID) time.Duration {
	if r := j.records[id]; r.cause == "" {
		return r.debt
	}
	return 3 * debtLimit
}

// mayDemote keeps the demoted a minority: if most nodes lag, there are no peers to lag behind.
func (j *Judge) mayDemote(view *model.View) bool {
	demoted := count(view.Nodes, func(n model.Node) bool { return !n.Down && j.records[n.ID].cause != "" })
	return 2*(demoted+1) <= len(view.Nodes)
}

func (r *record) charge(elapsed time.Duration, late lateness) {
	if late.weight == 0 {
		r.debt = max(0, r.debt-elapsed/payBack)
	} else {
		r.debt = min(debtLimit, r.debt+time.Duration(float64(elapsed)*late.weight))
	}
}

func (r *record) work(now time.Time, elapsed time.Duration, late lateness, mayDemote bool) {
	r.charge(elapsed, late)
	if r.debt >= debtLimit && late.weight > 0 && mayDemote {
		r.demote(late.cause, now)
	}
}

func (r *record) demote(cause string, now time.Time) {
	r.demoted = now
	forgiven := int(min(now.Sub(r.since)/forgiveAfter, 100))
	r.cause, r.debt, r.setbacks, r.since = cause, 0, max(0, r.setbacks-forgiven)+1, now
}

func (r *record) recover(now time.Time, elapsed time.Duration, late lateness, down bool) {
	r.charge(elapsed, late)
	switch {
	case down || r.debt >= slipLimit:
		if r.inTest(now) {
			r.setbacks++
		}
		r.debt, r.since = 0, now
	case late.weight == 0 && r.debt == 0 && now.Sub(r.since) >= r.rest()+testLength:
		r.cause, r.since = "", now
	}
}

// Apply returns the nodes with the verdicts written in. A demoted node keeps each role that the cluster cannot do without.
func (j *Judge) Apply(nodes []model.Node, syncCopies int) []model.Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Degraded, nodes[i].Relieved = "", 0
		if r := j.records[nodes[i].ID]; r != nil {
			nodes[i].Degraded = r.cause
		}
	}
	for role := model.Ingest; role <= model.Edge; role <<= 1 {
		able := count(nodes, func(n model.Node) bool {
			return n.Degraded == "" && n.Takes(role) && (role != model.Store || !n.Full) && (role != model.Sequencer || n.Voter)
		})
		if able == 0 || role == model.Store && able < syncCopies {
			continue
		}
		for i, n := range nodes {
			if n.Degraded != "" {
				nodes[i].Relieved |= n.Roles & role
			}
		}
	}
	return nodes
}

// Trust is the part of its share of hosts that a node has earned since it was last down or demoted.
func (j *Judge) Trust(id model.NodeID) float64 {
	r := j.records[id]
	if r == nil {
		return 1
	}
	return min(1, float64(j.at.Sub(r.since))/float64(rampRests*r.rest()))
}

// Trusts returns the Trust of every member.
func (j *Judge) Trusts(view *model.View) map[model.NodeID]float64 {
	trust := make(map[model.NodeID]float64, len(view.Nodes))
	for _, n := range view.Nodes {
		trust[n.ID] = j.Trust(n.ID)
	}
	return trust
}

// TestRates says how many bytes a second each node under test is to send, receive and sync: about what
// it would in its roles. Idle, a machine with a narrow link or a weak disk looks as good as any.
func (j *Judge) TestRates(view *model.View, contacts map[model.NodeID]Contact) map[model.NodeID]float64 {
	feed := 0.0
	for _, c := range contacts {
		if c.Silence <= DownAfter {
			feed += c.Vitals.Progress.Intake
		}
	}
	rates := map[model.NodeID]float64{}
	for _, n := range view.Nodes {
		if r := j.records[n.ID]; r == nil || !r.inTest(j.at) {
			continue
		}
		for _, role := range []model.Roles{model.Ingest, model.Store} {
			if n.Roles.Has(role) {
				rates[n.ID] = max(rates[n.ID], feed*model.Copies/float64(view.Taking(role)+1))
			}
		}
		if n.Roles.Has(model.Edge) {
			rates[n.ID] = feed
		}
		rates[n.ID] = min(max(rates[n.ID], feed*claimShare), feed, maxTestRate)
	}
	return rates
}

// claimShare is about what the sequencers' traffic is of the feed.
const claimShare = 0.1
