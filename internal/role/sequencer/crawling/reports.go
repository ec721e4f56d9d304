package crawling

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
)

const idleAfter = time.Hour

// hostReports holds what each host's reader last said. It is safe for concurrent use.
type hostReports struct {
	mu   sync.RWMutex
	byID []keptReport // ids are dense
	// sent is the traffic since takeTraffic, and reused has the ids that have gone to other hosts since then.
	sent      traffic.ByHost
	reused    []model.HostID
	woken     []model.HostID                        // dormant hosts that have connected, since takeWoken
	roomless  map[model.HostID]bool                 // those whose last report says that they wait for room
	refusedAt map[model.HostID]map[string]time.Time // the last time of each sort of refusal
}

// keptReport takes a quarter of the room if all that it says is why a host is offline, as most do.
type keptReport struct {
	name, problem   string
	formerProblem   string // the last reader's, while a new one has yet to connect or fail
	since, nextDial time.Time
	whole           *model.HostReport
	connected       bool // as in whole, which a walk of all hosts is spared
}

func (k *keptReport) report(id model.HostID) model.HostReport {
	if k.whole != nil {
		return *k.whole
	}
	return model.HostReport{Host: id, Name: k.name, Problem: k.problem, Since: k.since, NextDial: k.nextDial}
}

func (k *keptReport) set(report model.HostReport) {
	last, spare := *k, k.whole
	*k = keptReport{name: report.Name, problem: report.Problem, since: report.Since, nextDial: report.NextDial, connected: report.Connected}
	if last.name == k.name && !last.connected && !k.connected && k.problem == "" {
		k.formerProblem = cmp.Or(last.problem, last.formerProblem)
	}
	if k.report(report.Host) == report {
		return
	}
	k.whole = spare
	if spare == nil {
		k.whole = new(model.HostReport)
	}
	*k.whole = report
}

func (r *hostReports) takeTraffic() (sent traffic.ByHost, reused []model.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent, reused = r.sent, r.reused
	r.sent, r.reused = traffic.ByHost{}, nil
	return sent, reused
}

func (r *hostReports) takeWoken() (woken []model.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	woken, r.woken = r.woken, nil
	return woken
}

func (r *hostReports) noteWoken(id model.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.woken = append(r.woken, id)
}

func (r *hostReports) latelyRefused(h *model.Host, label string) bool {
	reported := r.get(h).Host != 0
	r.mu.RLock()
	defer r.mu.RUnlock()
	at, ever := r.refusedAt[h.ID][label]
	return reported && ever && time.Since(at) < control.RefusalMemory
}

// put takes reports that bear the present names of their hosts.
func (r *hostReports) put(reports []model.HostReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, report := range reports {
		id := report.Host
		if missing := int(id) + 1 - len(r.byID); missing > 0 {
			r.byID = append(r.byID, make([]keptReport, missing)...)
		}
		if last := &r.byID[id]; last.name != "" && last.name != report.Name {
			r.reused = append(r.reused, id)
			delete(r.sent, id)
			delete(r.refusedAt, id)
		} else if report.LastRefusal.At.IsZero() { // a new reader knows nothing of the old one's
			report.LastRefusal = last.report(id).LastRefusal
		}
		r.byID[id].set(report)
		r.sent.Add(id, report.Sent, +1)
		delete(r.roomless, id)
		if waitsForRoom(report.Throttle) {
			r.roomless[id] = true
		}
		for label := range strings.FieldsSeq(report.RefusedFor) {
			if r.refusedAt[id] == nil {
				r.refusedAt[id] = map[string]time.Time{}
			}
			r.refusedAt[id][label] = time.Now()
		}
	}
}

func waitsForRoom(cause model.Throttle) bool {
	return cause == model.ThrottleQuota || cause == model.ThrottleRoom
}

func (r *hostReports) waitingForRoom() (names []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for id := range r.roomless {
		names = append(names, r.byID[id].name)
	}
	return names
}

// find goes by the name too, since a removed host's id is used again. It needs the mutex.
func (r *hostReports) find(h *model.Host) *keptReport {
	if int(h.ID) >= len(r.byID) || r.byID[h.ID].name != h.Name {
		return nil
	}
	return &r.byID[h.ID]
}

func (r *hostReports) get(h *model.Host) (report model.HostReport) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if kept := r.find(h); kept != nil {
		report = kept.report(h.ID)
	}
	return report
}

// shown is get for operators, who still want to know why a host was offline at its last reader.
func (r *hostReports) shown(h *model.Host) (report model.HostReport) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if kept := r.find(h); kept != nil {
		report = kept.report(h.ID)
		report.Problem = cmp.Or(report.Problem, kept.formerProblem)
	}
	return report
}

func (r *hostReports) status(h *model.Host) control.HostStatus {
	switch report := r.get(h); {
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

// longestOwnPause is more than a reader waits between dials, unless the host has asked it to.
const longestOwnPause = time.Minute

func (r *hostReports) reach(h *model.Host) plan.Reach {
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch kept := r.find(h); {
	case kept == nil:
	case kept.connected:
		return plan.Connected
	case kept.problem == "":
		return plan.Dialling
	case time.Until(kept.nextDial) < longestOwnPause:
		return plan.Failing
	}
	return plan.Unknown
}

// ReadsNoHost also reports whether some host should be connected.
func (l *Leader) ReadsNoHost() (none, offline bool) {
	for h := range l.State.HostsInTurn(0) {
		if status := l.reports.status(&h); status == control.HostOffline {
			offline = true
		} else if status != control.HostBanned {
			return false, false
		}
	}
	return true, offline
}

// storeLags keeps how late each host runs, which a new reader of a quiet one has no event to learn from.
func (l *Leader) storeLags() error {
	var changes state.HostChanges
	for h := range l.State.HostsInTurn(0) {
		if report := l.reports.get(&h); report.Connected && (report.Lag-h.Lag).Abs() > model.LagGrain {
			changes.Lags = append(changes.Lags, hosts.HostLag{Host: h.ID, Lag: report.Lag})
		}
	}
	if len(changes.Lags) == 0 {
		return nil
	}
	_, err := l.Commit(l.Ctx, &state.Command{Hosts: &changes})
	return err
}
