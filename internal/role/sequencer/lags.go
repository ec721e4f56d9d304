package sequencer

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// storeLags keeps how late each host runs, which a new reader of a quiet one has no event to learn from.
func (o *leadership) storeLags() error {
	var changes state.HostChanges
	for h := range o.state.HostsInTurn(0) {
		if report := o.reports.get(&h); report.Connected && (report.Lag-h.Lag).Abs() > model.LagGrain {
			changes.Lags = append(changes.Lags, hosts.HostLag{Host: h.ID, Lag: report.Lag})
		}
	}
	if len(changes.Lags) == 0 {
		return nil
	}
	_, err := o.commit(o.ctx, &state.Command{Hosts: &changes})
	return err
}
