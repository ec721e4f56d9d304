package sequencer

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const (
	watchInterval = 25 * time.Millisecond
	voterInterval = 100 * time.Millisecond
	tickInterval  = time.Second
)

func (o *leadership) stores() plan.Stores {
	stores := plan.NewStores(o.state.Summary().View, o.roll(), o.RepairAfter)
	if o.crowded() && o.beats.slowed() {
		stores.Spared = o.Self.ID
	}
	return stores
}

func (o *leadership) seatVoters() task {
	lastSat := map[model.NodeID]time.Time{}
	return func() error {
		summary, now := o.state.Summary(), time.Now()
		for _, n := range summary.View.Nodes {
			if n.Voter {
				lastSat[n.ID] = now
			}
		}
		return o.seat(summary, lastSat)
	}
}

func (o *leadership) seat(summary *state.Summary, lastSat map[model.NodeID]time.Time) error {
	self, _ := summary.View.Node(o.Self.ID)
	if !self.Voter || self.Addr != o.Self.Addr {
		return nil // the view has yet to catch up with the voters
	}
	var want []consensus.Member
	for _, n := range plan.Seats(summary.View, self, o.roll(), o.RepairAfter, lastSat) {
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

// keepTime advances log time by this process's monotonic clock, so that no
// change of the wall clock can age the log.
func (o *leadership) keepTime() func() error {
	last := time.Now()
	return func() error {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		// A record made during a longer gap would look older than it is.
		tick := &state.Command{Tick: &state.Tick{Elapsed: min(elapsed, upkeep.MaxTick), Retention: o.retention()}, Clocks: o.clockRecord()}
		tick.Undated = !o.mayDate()
		_, err := o.commit(o.ctx, tick)
		return err
	}
}
