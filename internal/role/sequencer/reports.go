package sequencer

import (
	"strings"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
)

const idleAfter = time.Hour

// hostReports holds what each host's reader last said. It is safe for concurrent use.
type hostReports struct {
	mu   sync.RWMutex
	byID []model.HostReport // ids are dense, so a walk over all hosts reads memory in order
	// sent is the traffic since takeTraffic, and refusedAt the last time of each sort of refusal.
	sent      traffic.ByHost
	refusedAt map[hostRefusal]time.Time
}

type hostRefusal struct {
	host  model.HostID
	label string
}

func (r *hostReports) takeTraffic() traffic.ByHost {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent := r.sent
	r.sent = traffic.ByHost{}
	return sent
}

func (r *hostReports) latelyRefused(id model.HostID, label string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	at, ever := r.refusedAt[hostRefusal{id, label}]
	return ever && time.Since(at) < control.RefusalMemory
}

func (r *hostReports) put(reports []model.HostReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, report := range reports {
		r.sent.Add(report.Host, report.Sent, +1)
		for label := range strings.FieldsSeq(report.RefusedFor) {
			r.refusedAt[hostRefusal{report.Host, label}] = time.Now()
		}
		if missing := int(report.Host) + 1 - len(r.byID); missing > 0 {
			r.byID = append(r.byID, make([]model.HostReport, missing)...)
		}
		if report.LastRefusal.At.IsZero() { // a new reader knows nothing of the old one's
			report.LastRefusal = r.byID[report.Host].LastRefusal
		}
		r.byID[report.Host] = report
	}
}

func (r *hostReports) get(id model.HostID) (report model.HostReport) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if int(id) < len(r.byID) {
		report = r.byID[id]
	}
	return report
}

func (r *hostReports) status(h *model.Host) control.HostStatus {
	switch report := r.get(h.ID); {
	case h.Banned:
		return control.HostBanned
	case !report.Connected:
		return control.HostOffline
	case h.Held > 0 || report.Throttle != 0:
		return control.HostThrottled
	case report.Unreadable() && time.Since(report.LastEvent) > idleAfter:
		return control.HostOffline
	case h.Load == 0 && time.Since(report.LastEvent) > idleAfter:
		return control.HostIdle
	}
	return control.HostActive
}

// reportsWithin is how long a new leader waits for the readers' reports.
const reportsWithin = 2 * time.Second

// watchConnected notes whether the relay reads no host at all.
func (o *leadership) watchConnected() func() error {
	began := time.Now()
	return func() error {
		none, offline := time.Since(began) > reportsWithin, false
		for h := range o.state.Hosts(0) {
			if status := o.reports.status(&h); status == control.HostOffline {
				offline = true
			} else if status != control.HostBanned {
				none = false
				break
			}
		}
		o.offlineHosts.Store(none && offline)
		o.noHosts.Store(none)
		return nil
	}
}
