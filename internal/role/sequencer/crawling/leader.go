// Package crawling is the leader's care of hosts: which are admitted, dormant or forgotten, which node reads each,
// and what those readers report. It reads no host's stream. Packages plan and traffic make its larger decisions.
package crawling

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
)

// Config is what the job needs beside the term.
type Config struct {
	// DescribeHost and AllowPrivate are as in sequencer.Config.
	DescribeHost func(ctx context.Context, host string) error
	AllowPrivate bool
	// ListOthersHosts is as in sequencer.Config.
	ListOthersHosts func(ctx context.Context, cursor string) ([]outbound.ListedHost, string, error)
	// Halted reports whether the feed waits for the directory.
	Halted func() bool
	// NoteTraffic is told what the hosts have sent since its last call.
	NoteTraffic func(sent traffic.ByHost, elapsed time.Duration)
}

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Config
	reports hostReports
	fetches fetches
	exports exportTallies
	traffic atomic.Pointer[recentTraffic]
}

// New starts nothing. The caller runs the Duties and the Moves.
func New(term *leading.Term, config Config) *Leader {
	return &Leader{Term: term, Config: config, fetches: newFetches(), reports: hostReports{sent: traffic.ByHost{}, roomless: map[model.HostID]bool{}, refusedAt: map[model.HostID]map[string]time.Time{}}}
}

// Duties lists what the job does unasked. Calls that they start are added to calls, and afterTraffic follows each NoteTraffic.
func (l *Leader) Duties(calls *sync.WaitGroup, afterTraffic leading.Task) []leading.Duty {
	return []leading.Duty{
		leading.Every(admitInterval, l.admitHosts(calls), l.mendHomes()),
		leading.Every(2*leading.TickInterval, l.saveExports),
		leading.Every(listPause, l.addListedHosts()).Later(),
		leading.Every(leading.TickInterval, l.watchTraffic(), afterTraffic, l.reviewHosts(), leading.OneIn(2, l.storeLags), leading.OneIn(60, l.expireDeadHosts()), l.reviewDormancy()).Later(),
	}
}

// Report is what a host's reader last said.
func (l *Leader) Report(h *model.Host) model.HostReport { return l.reports.get(h) }

// Count adds to a status the hosts in each state, out of so many, and their recent traffic.
func (l *Leader) Count(status *control.ClusterStatus, known int) {
	if recent := l.traffic.Load(); recent != nil {
		status.Leaders, status.LiveRate = recent.leaders, recent.rate
	}
	status.CutOff, _ = l.CutOff()
	dormant := known
	for h := range l.State.HostsInTurn(0) {
		status.Hosts[l.reports.status(&h)]++
		dormant--
	}
	if dormant > 0 {
		status.Hosts[control.HostOffline] += dormant
	}
}
