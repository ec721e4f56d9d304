package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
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
	if began, view := time.Now(), o.state.Summary().View; !began.Before(recent.until) || view != recent.view {
		behind, err := o.term.Behind(ctx)
		if err != nil {
			return nil, err
		}
		recent.status, recent.view = o.countStatus(behind), view
		recent.until = began.Add(min(statusReuse*time.Since(began), time.Second))
	}
	return recent.status, nil
}

func (o *leadership) countStatus(behind []model.NodeID) *control.ClusterStatus {
	summary := o.state.Summary()
	status := &control.ClusterStatus{
		Leader: o.Self.ID, Term: o.term.Number(), SyncCopies: summary.View.SyncCopies, Retention: o.retention(),
		Bounds: o.upkeep.Offered(summary.Bounds), Hosts: map[control.HostStatus]int{}, Awaited: summary.Awaited,
	}
	status.DirectoryProblem, _ = o.fence.problem()
	status.Kept = o.windowAge(summary)
	status.Window, status.LiveRate = o.upkeep.Status(), summary.LiveRate
	status.Window.Problems = append(status.Window.Problems, model.Without([]string{retentionWarning(summary), o.rulingsWarning(), o.keptWarning()}, "")...)
	if recent := o.traffic.Load(); recent != nil {
		status.Leaders, status.LiveRate = recent.leaders, recent.rate
	}
	hosts := o.state.SumHosts()
	status.Accounts, status.Marked, status.Held = hosts.Accounts, hosts.Marked, hosts.Held
	status.Records = o.recordsStatus(hosts.Unlisted)
	dormant := hosts.Hosts
	for h := range o.state.HostsInTurn(0) {
		status.Hosts[o.reports.status(&h)]++
		dormant--
	}
	if dormant > 0 {
		status.Hosts[control.HostOffline] += dormant
	}
	settled := o.upkeep.StoresHaveTold() // first, so that the census shows what they told
	census := plan.TakeCensus(summary.View, o.state.Catalog(), summary.Bounds.Spent(), summary.Now)
	status.Extents, status.Bytes = census.Extents, census.Bytes
	status.Window.ParkedUnavailable = len(census.Parked)
	status.UnderReplicated, status.Unavailable = census.UnderReplicated, census.Unavailable
	if !settled { // after a restore an extent is on no store until one reports it, and may then have a single copy
		status.UnderReplicated = max(status.UnderReplicated, status.Unavailable+len(census.Parked))
	}
	catalog := o.state.Catalog()
	needless := census.Parked                                                   // the loss of a zone costs nothing in these
	for _, d := range slices.Concat(summary.Drafts, o.state.Summary().Drafts) { // from before the catalog, and after
		needless = append(needless, d.ID)
	}
	extents := slices.Values(catalog.KindsWithout(needless))
	survey := plan.Survey{View: summary.View, Vitals: o.contacts.Vitals, Behind: behind, Extents: extents, Now: summary.Now, Settled: settled}
	if o.soleOutlet.Load() {
		survey.SoleOutlet = o.Self.ID
	}
	status.Zones = survey.Zones()
	for _, n := range summary.View.Nodes {
		status.Nodes = append(status.Nodes, control.NodeStatus{Node: n, Behind: slices.Contains(behind, n.ID), Vitals: o.contacts.Vitals(n.ID), Hosts: hosts.ByNode[n.ID], Extents: cmp.Or(census.PerNode[n.ID], o.upkeep.SpareOn(n)) + o.upkeep.OrphansOn(n)})
	}
	return status
}

func (o *leadership) recordsStatus(unlistedHosts int64) *control.RecordsStatus {
	list := o.state.Kept(control.KeptQuery{})
	kept, importing := list.Patterns()
	if len(kept) == 0 {
		return nil
	}
	return &control.RecordsStatus{
		Kept: kept, Importing: importing, Imported: list.Import.Accounts, Rows: list.Rows, Bytes: list.Size,
		Budget: o.keptRoom(list).Budget, Unkept: list.Unkept,
		Behind: list.Bounds.Count(list.Seq, list.Bounds.Head), Lacking: model.Lack{Hosts: unlistedHosts, Accounts: int64(o.state.DebtCount())},
	}
}

// awaitVerdict returns once the view is right about whether a node is up. It lags by seconds if the node has just died as leader.
func (o *leadership) awaitVerdict(ctx context.Context, id model.NodeID) error {
	for asked := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, watchInterval) {
		n, member := o.state.Summary().View.Node(id)
		if _, heard := o.contacts.VitalsSince(id, asked); heard || n.Down || !member {
			return nil
		}
	}
	return ctx.Err()
}

func (o *leadership) drain(ctx context.Context, change *control.NodeChange) (*control.None, error) {
	if err := o.awaitVerdict(ctx, change.Node); err != nil {
		return nil, err
	}
	o.membership.Lock()
	defer o.membership.Unlock()
	view := o.state.Summary().View
	n, member := view.Node(change.Node)
	if view.Awaited.Has(change.Node) {
		return nil, fmt.Errorf("%w: %s has not returned since the restore, and has nothing to drain: if it is lost for good, run cluster remove", control.ErrUnsafe, change.Node)
	} else if !member {
		return nil, fmt.Errorf("node %s: %w", change.Node, control.ErrNotFound)
	}
	n.Draining, n.WrittenOff = !change.Undo, !change.Undo && n.Down
	if n.Draining {
		if reason := plan.Indispensable(view, n); reason != "" {
			return nil, fmt.Errorf("%w: without %s %s; add a node first", control.ErrUnsafe, n.Addr, reason)
		}
	}
	_, err := o.commit(ctx, &state.Command{SetNodes: []model.Node{n}})
	return &control.None{}, err
}

func (o *leadership) remove(ctx context.Context, id *model.NodeID) (*control.None, error) {
	o.membership.Lock()
	defer o.membership.Unlock()
	summary := o.state.Summary()
	n, member := summary.View.Node(*id)
	switch {
	case summary.WasRemoved(*id):
		return &control.None{}, nil
	case summary.Awaited.Has(*id): // if it does turn up, its files may be the last copies
		_, err := o.commit(ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: *id}})
		return &control.None{}, err
	case !member:
		return nil, fmt.Errorf("node %s: %w", *id, control.ErrNotFound)
	case !n.Draining:
		return nil, fmt.Errorf("%w: drain %s first", control.ErrUnsafe, n.Addr)
	}
	for _, n := range o.countStatus(nil).Nodes {
		if n.ID == *id && (n.Voter || n.Extents > 0 || n.Hosts > 0) {
			return nil, fmt.Errorf("%w: %s is still draining (extents %d, hosts %d, voter %t)", control.ErrUnsafe, n.Addr, n.Extents, n.Hosts, n.Voter)
		}
	}
	_, err := o.commit(ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: *id, ForGood: true}})
	return &control.None{}, err
}
