package sequencer

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	watchInterval     = 25 * time.Millisecond
	voterInterval     = 100 * time.Millisecond
	creditInterval    = 250 * time.Millisecond
	repairInterval    = time.Second
	tickInterval      = time.Second
	backlogInterval   = 2 * time.Second
	rebalanceInterval = 5 * time.Second
	maxPlacements     = 1000 // in one entry
)

// lost names the nodes that are not expected back soon.
func (o *office) lost(view *model.View) map[model.NodeID]bool {
	contacts, unheard := o.contacts.all()
	lost := map[model.NodeID]bool{}
	for _, n := range view.Nodes {
		silence := unheard
		if c, heard := contacts[n.ID]; heard {
			silence = c.Silence
		}
		if n.Down && (silence > o.RepairAfter || plan.Superseded(view, n)) {
			lost[n.ID] = true
		}
	}
	return lost
}

func (o *office) stores() plan.Stores {
	view := o.state.Summary().View
	stores := plan.Stores{View: view, Lost: o.lost(view), Free: map[model.NodeID]int64{}}
	for _, n := range view.Nodes {
		stores.Free[n.ID] = o.contacts.vitals(n.ID).DiskFree
	}
	return stores
}

func (o *office) placeHosts() func() error {
	planned := new(state.Summary)
	rebalanceAt, shareAt, draining := time.Now().Add(rebalanceInterval), time.Now(), false
	var capacities plan.Capacities
	var hosts []plan.HostLoad
	return func() error {
		summary := o.state.Summary()
		rebalance, share := time.Now().After(rebalanceAt), time.Now().After(shareAt)
		if !rebalance && !share && summary.View == planned.View && summary.Unassigned == planned.Unassigned {
			return nil
		}
		planned = summary
		trust := o.judge.trust(summary.View)
		settled := plan.SettledReaders(summary.View, trust)
		contacts, _ := o.contacts.all()
		if rebalance {
			rebalanceAt = time.Now().Add(rebalanceInterval)
			capacities = capacities.Next(settled, contacts)
			o.writers.learn(capacities)
		}
		hosts = hosts[:0]
		o.state.EachHost(0, func(h model.Host) bool {
			if !h.Banned {
				hosts = append(hosts, plan.HostLoad{ID: h.ID, Node: h.Node, Load: h.Load, Late: o.reports.get(h.ID).Sent.Late})
			}
			return true
		})
		moves := plan.Hosts(summary.View, hosts, func(id model.NodeID) float64 { return trust[id] }, capacities.Of, rebalance && !draining)
		if share {
			var shared []state.Assignment
			shareAt = time.Now().Add(backlogInterval)
			shared, draining = plan.ShareBacklog(settled, hosts, contacts)
			if len(moves) == 0 {
				moves = shared
			}
		}
		if len(moves) == 0 {
			return nil
		}
		_, err := o.commit(o.ctx, &state.Command{Assign: moves})
		return err
	}
}

func (o *office) seatVoters() error {
	summary := o.state.Summary()
	if self, _ := summary.View.Node(o.Self.ID); !self.Voter || self.Addr != o.Self.Addr {
		return nil // the view has yet to catch up with the voters
	}
	var want []consensus.Member
	for _, n := range plan.Voters(summary.View, o.lost(summary.View)) {
		want = append(want, consensus.Member{ID: n.ID, Addr: n.Addr})
	}
	if len(want) == 0 {
		return nil
	}
	done, err := o.term.Reconfigure(o.ctx, want)
	if done && !summary.Formed {
		_, err = o.commit(o.ctx, &state.Command{Formed: true})
	}
	return err
}

func (o *office) placeCopies() error {
	stores := o.stores()
	extents, _ := o.state.Extents(func(*model.Extent) bool { return true })
	if err := o.forgetSuperseded(stores.View, extents); err != nil {
		return err
	}
	sealed := slices.DeleteFunc(extents, func(e model.Extent) bool { return !e.Sealed })
	return o.place(o.ctx, stores.Repairs(sealed))
}

func (o *office) place(ctx context.Context, placements []state.Placement) error {
	for some := range slices.Chunk(placements, maxPlacements) {
		if _, err := o.commit(ctx, &state.Command{Place: some}); err != nil {
			return err
		}
	}
	return nil
}

// forgetSuperseded drops the nodes that were replaced at their address, once nothing depends on them.
func (o *office) forgetSuperseded(view *model.View, extents []model.Extent) error {
	for _, n := range view.Nodes {
		if n.Voter || !plan.Superseded(view, n) || slices.ContainsFunc(extents, func(e model.Extent) bool { return e.HeldBy(n.ID) }) {
			continue
		}
		if _, err := o.commit(o.ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: n.ID}}); err != nil {
			return err
		}
		o.contacts.forget(n.ID)
	}
	return nil
}

// grant is what the leader tells the nodes of the traffic. Pulse describes the fields.
type grant struct {
	backlogRate float64
	edgeShare   int
	shedding    bool
}

func (o *office) grantCredit() func() error {
	head, at := o.state.Summary().Bounds.Head, time.Now()
	credit := plan.FirstCredit(head)
	return func() error {
		summary := o.state.Summary()
		traffic := plan.Traffic{Rate: float64(summary.Bounds.Head-head) / max(time.Since(at), creditInterval).Seconds(), Edges: summary.View.Taking(model.Edge)}
		shedding := false
		for _, n := range summary.View.Nodes {
			if vitals := o.contacts.vitals(n.ID); !n.Down {
				shedding = shedding || vitals.Shedding
				traffic.Lagging, traffic.Draining = traffic.Lagging || vitals.Lagging, traffic.Draining || vitals.CreditUsed
				traffic.Consumers, traffic.Live, traffic.Late = traffic.Consumers+vitals.Consumers, traffic.Live+vitals.Live, traffic.Late+vitals.Late
			}
		}
		credit = credit.Next(traffic)
		head, at = summary.Bounds.Head, time.Now()
		o.grant.Store(&grant{float64(credit) / float64(max(summary.View.Taking(model.Ingest), 1)), traffic.Share(), shedding})
		return nil
	}
}

// keepTime advances log time by this process's monotonic clock, so that no
// change of the wall clock can age the log.
func (o *office) keepTime() func() error {
	last := time.Now()
	return func() error {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		// A record made during a longer gap would look older than it is.
		_, err := o.commit(o.ctx, &state.Command{Tick: &state.Tick{Elapsed: min(elapsed, maxTick), Retention: o.retention()}})
		return err
	}
}

// retention is the longest that any sequencer was started with.
func (o *office) retention() time.Duration {
	retention := o.Self.Retention
	for _, n := range o.state.Summary().View.Nodes {
		if n.Voter {
			retention = max(retention, n.Retention)
		}
	}
	return retention
}
