package sequencer

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// reportsWithin is how long a new leader waits for the readers' reports.
const reportsWithin = 2 * time.Second

// watchConnected notes whether the relay reads no host at all.
func (o *leadership) watchConnected() func() error {
	began := time.Now()
	return func() error {
		none, offline := time.Since(began) > reportsWithin, false
		o.state.EachHost(0, func(h model.Host) bool {
			status := o.reports.status(&h)
			none = none && (status == control.HostOffline || status == control.HostBanned)
			offline = offline || status == control.HostOffline
			return none
		})
		o.offlineHosts.Store(none && offline)
		o.noHosts.Store(none)
		return nil
	}
}
