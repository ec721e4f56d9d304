package sequencer

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// outletInterval keeps the probes a small part of what the public directory allows.
const outletInterval = 15 * time.Second

// checkOutlets finds out whether a voter outside the leader's zone reaches the directory. The loss of any other zone leaves the leader.
func (o *leadership) checkOutlets() error {
	view := o.state.Summary().View
	others := slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool {
		return !n.Voter || n.Down || n.Zone == "" || n.Zone == o.Self.Zone
	})
	reaches := func(n model.Node) bool {
		ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
		defer cancel()
		_, err := probeDirectory.Call(ctx, o.Net, n.Addr, &control.None{})
		if err == nil && o.looksAllUp() {
			_, err = probeLookups.Call(ctx, o.Net, n.Addr, &control.None{})
		}
		return err == nil
	}
	// Each has a second try, since the first may have gone to a new connection.
	o.soleOutlet.Store(len(others) > 0 && !o.FlowInOutage && !slices.ContainsFunc(slices.Concat(others, others), reaches))
	return nil
}
