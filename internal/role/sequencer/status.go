package sequencer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// statusReuse is how many times as long as it took to make that a status is
// served. Every node asks when its metrics are scraped, and each count walks all hosts.
const statusReuse = 50

type recentStatus struct {
	sync.Mutex
	status *control.ClusterStatus
	view   *model.View // a change of members shows at once, since commands look for their own
	until  time.Time
}

func (o *leadership) status(ctx context.Context, _ *control.None) (*control.ClusterStatus, error) {
	recent := &o.recentStatus
	recent.Lock()
	defer recent.Unlock()
	if began, view := time.Now(), o.State.Summary().View; !began.Before(recent.until) || view != recent.view {
		behind, err := o.Raft.Behind(ctx)
		if err != nil {
			return nil, err
		}
		recent.status, recent.view = o.countStatus(behind), view
		recent.until = began.Add(min(statusReuse*time.Since(began), time.Second))
	}
	return recent.status, nil
}

func (o *leadership) countStatus(behind []model.NodeID) *control.ClusterStatus {
	summary := o.State.Summary()
	status := &control.ClusterStatus{
		Leader: o.Self.ID, Term: o.Raft.Number(), SyncCopies: summary.View.SyncCopies, Retention: o.Retention(),
		Bounds: o.upkeep.Offered(summary.Bounds), Hosts: map[control.HostStatus]int{}, Awaited: summary.Awaited,
	}
	status.DirectoryProblem, _ = o.identities.Gate.Problem()
	status.Import = o.identities.ImportStatus()
	status.Kept = o.upkeep.Age(summary)
	status.Window, status.LiveRate = o.upkeep.Status(), summary.LiveRate
	status.Window.Backups = plan.Backups(summary, o.backups.every, o.Now())
	status.Window.AwaitsAdoption = summary.Contest != (model.Contest{}) || summary.Replaced.Unvouched
	status.Window.Problems = append(status.Window.Problems, model.Without([]string{retentionWarning(summary), o.start.Warning(), o.keeping.Warning()}, "")...)
	hosts := o.State.SumHosts()
	status.Accounts, status.Marked, status.Held = hosts.Accounts, hosts.Marked, hosts.Held
	status.Records = o.keeping.Status(hosts.Unlisted)
	o.hosts.Count(status, hosts.Hosts)
	settled := o.upkeep.StoresHaveTold() // first, so that the census shows what they told
	census := plan.TakeCensus(summary.View, o.State.Catalog(), summary.Bounds.Spent(), summary.Now)
	status.Extents, status.Bytes = census.Extents, census.Bytes
	status.Window.ParkedUnavailable = len(census.Parked)
	status.UnderReplicated, status.Unavailable = census.UnderReplicated, census.Unavailable
	if !settled { // after a restore an extent is on no store until one reports it, and may then have a single copy
		status.UnderReplicated = max(status.UnderReplicated, status.Unavailable+len(census.Parked))
	}
	catalog := o.State.Catalog()
	needless := census.Parked                                                   // the loss of a zone costs nothing in these
	for _, d := range slices.Concat(summary.Drafts, o.State.Summary().Drafts) { // from before the catalog, and after
		needless = append(needless, d.ID)
	}
	extents := slices.Values(catalog.KindsWithout(needless))
	survey := plan.Survey{View: summary.View, Vitals: o.Contacts.Vitals, Behind: behind, Extents: extents, Now: summary.Now, Settled: settled}
	if o.identities.SoleOutlet() {
		survey.SoleOutlet = o.Self.ID
	}
	status.Zones = survey.Zones()
	for _, n := range summary.View.Nodes {
		status.Nodes = append(status.Nodes, control.NodeStatus{Node: n, Behind: slices.Contains(behind, n.ID), Vitals: o.Contacts.Vitals(n.ID), Hosts: hosts.ByNode[n.ID], Extents: cmp.Or(census.PerNode[n.ID], o.upkeep.SpareOn(n)) + o.upkeep.OrphansOn(n)})
	}
	return status
}
