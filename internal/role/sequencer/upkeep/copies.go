package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const maxPlacements = 1000 // in one entry

// PlaceCopies finds stores for the extents that lack some, and removes the nodes that are replaced and empty.
func (l *Leader) PlaceCopies() error {
	stores, catalog := l.Stores(), l.State.Catalog()
	stores.Spent, stores.Tight, stores.Unwritable = l.plans.spent(l.State), l.plans.tight(), l.plans.unwritable()
	if !l.copies.Due(stores, catalog) {
		return nil
	}
	extents, more := stores.Candidates(catalog)
	forget, placements, postponed := stores.Copies(extents)
	for _, id := range forget {
		if _, err := l.Commit(&state.Command{RemoveNode: &state.RemoveNode{ID: id}}); err != nil {
			return err
		}
	}
	err := l.place(placements)
	if err == nil && !postponed && !more {
		l.copies.Done(stores, catalog)
	}
	return err
}

func (l *Leader) place(placements []state.Placement) error {
	for some := range slices.Chunk(placements, maxPlacements) {
		if _, err := l.Commit(&state.Command{Place: some}); err != nil {
			return err
		}
	}
	return nil
}

// OpenExtent answers control.OpenExtent.
func (l *Leader) OpenExtent(_ context.Context, r *control.ExtentRequest) (*model.Extent, error) {
	stores := l.Stores()
	chosen := l.writers.Choose(stores, r.Node, r.Avoid)
	if chosen == nil {
		return nil, control.ErrNoStores
	}
	result, err := l.Commit(&state.Command{OpenExtent: &state.OpenExtent{Node: r.Node, Session: r.Session, Stores: chosen}})
	if err != nil {
		return nil, err
	}
	result.Extent.Limit = stores.ExtentBytes()
	return &result.Extent, nil
}

// PlanStore answers control.PlanStore.
func (l *Leader) PlanStore(_ context.Context, r *control.StoreReport) (*control.StorePlan, error) {
	if len(r.Whole)+len(r.Lost) > 0 {
		if _, err := l.Commit(&state.Command{Copies: &control.StoreReport{Node: r.Node, Whole: r.Whole, Lost: r.Lost}}); err != nil {
			return nil, err
		}
	}
	summary := l.State.Summary()
	if _, member := summary.View.Node(r.Node); !member {
		return nil, fmt.Errorf("node %s: %w", r.Node, control.ErrNotFound)
	}
	l.noteDropped(r)
	next, takenBack := l.plans.Answer(l.State, r)
	l.reviewStandby()
	workspace := l.Stores().Workspace
	next.Inherit, next.Reserved = l.inheritance(r.Node), l.orphans.reserved(summary, r.Node)
	for _, d := range summary.Drafts {
		if l.urgent(summary, &d, workspace) {
			next.Urgent = append(next.Urgent, d.ID)
		}
	}
	return next, l.place(takenBack)
}

// noteDropped tells the erasure which dropped extents a store still has.
func (l *Leader) noteDropped(r *control.StoreReport) {
	dropped := slices.DeleteFunc(slices.Clone(r.Unplaced), func(id model.ExtentID) bool {
		_, live := l.State.Extent(id)
		return live
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.erasure.Reported(r.Node, l.plans.had(r).number, dropped, r.Open)
}

// StorePlans remembers each store's last plan, to know which reports have been compared with it.
type StorePlans struct {
	last sync.Map      // sentPlan by node id
	sent atomic.Uint64 // numbers the plans of all stores, from 1
}

type sentPlan struct {
	tag, number uint64
	catalog     uint64 // the version that it was made from
	rounds      int    // the plans that the store has had in a row
	// answered is the plan that the store's last report compared its disk with, or 0 if that was not this leader's.
	answered uint64
	// offered has, for each of its unplaced copies, the plan that followed its first report of it.
	offered    map[model.ExtentID]uint64
	salvaged   map[model.ExtentID][]model.NodeID
	tight      bool
	unwritable []model.ExtentID
	// empty is set if the plan has no extent, and emptied if the one before had none either, so that offered has every copy.
	empty, emptied bool
}

// Answer returns a store's next plan, and placements that take back the unplaced copies which
// the cluster needs. The machine must be current, and include the report.
func (s *StorePlans) Answer(machine *state.Machine, r *control.StoreReport) (*control.StorePlan, []state.Placement) {
	keep, surplus, takenBack := s.judgeUnplaced(machine, r)
	catalog := machine.Catalog()
	next := &control.StorePlan{Issued: catalog.Issued, Keep: keep, Surplus: surplus}
	if had := s.had(r); r.TakesChanges && had.tag != 0 {
		next.Extents, next.Others, next.Changes = catalog.ChangesOn(r.Node, had.catalog)
	}
	empty := true
	for e := range catalog.PlacedOn(r.Node) {
		empty = false
		if next.Changes {
			break
		}
		next.Extents = append(next.Extents, *e)
	}
	next.Tag = s.next(r, catalog.Version, empty)
	return next, takenBack
}

func (s *StorePlans) judgeUnplaced(machine *state.Machine, r *control.StoreReport) (keep []model.ExtentID, surplus []model.Extent, takenBack []state.Placement) {
	checked := s.checks(r.Node) // first, so that the extents show what those checks found
	var extents []model.Extent
	for _, id := range r.Unplaced {
		if e, live := machine.Extent(id); live {
			extents = append(extents, e)
		}
	}
	keep, takenBack = plan.Unplaced(machine.Summary().View, checked, r.Node, extents)
	if len(takenBack) > 0 {
		spent := s.spent(machine)
		takenBack = slices.DeleteFunc(takenBack, func(p state.Placement) bool { return slices.Contains(spent[p.Extent], r.Node) })
	}
	return keep, slices.DeleteFunc(extents, func(e model.Extent) bool {
		_, kept := slices.BinarySearch(keep, e.ID)
		return kept
	}), takenBack
}

// checks returns, as of now, whether a holder has looked at its disk since a store first reported an unplaced copy.
func (s *StorePlans) checks(store model.NodeID) func(holder model.NodeID, unplacedCopy model.ExtentID) bool {
	last := map[model.NodeID]sentPlan{}
	for id, sent := range s.last.Range {
		last[id.(model.NodeID)] = sent.(sentPlan)
	}
	return func(holder model.NodeID, unplacedCopy model.ExtentID) bool {
		since, offered := last[store].offered[unplacedCopy]
		return offered && last[holder].answered > since
	}
}

func (s *StorePlans) tight() map[model.NodeID]bool {
	tight := map[model.NodeID]bool{}
	for id, sent := range s.last.Range {
		if sent.(sentPlan).tight {
			tight[id.(model.NodeID)] = true
		}
	}
	return tight
}

// SpareOn counts the copies that a draining store is still to let go of, once those that stay have been read.
// It is for a store on which nothing is placed any more. One that it keeps for another store that is away does not count.
func (l *Leader) SpareOn(n model.Node) (spare int) {
	view := l.State.Summary().View
	if !n.Draining || !l.hasFiles(n) || n.Down || n.Failing {
		return 0
	}
	last, ok := l.plans.last.Load(n.ID)
	if !ok || !last.(sentPlan).emptied {
		return 1
	}
	spent := l.plans.spent(l.State)
	for id := range last.(sentPlan).offered {
		if e, live := l.State.Extent(id); live && !slices.Contains(spent[id], n.ID) && model.Count(e.Stores, view.Serves) == len(e.Stores) {
			spare++
		}
	}
	return spare
}

// StoresHaveTold reports whether the catalog shows every file that the stores which are up, or awaited after a restore, can give.
func (l *Leader) StoresHaveTold() bool {
	summary := l.State.Summary()
	return len(absentStores(summary)) == 0 && l.plans.settled(summary.View, l.awaited)
}

// awaited reports whether a node must say what it holds before events are called lost. A failing disk may still have orphans.
func (l *Leader) awaited(n model.Node) bool {
	return l.hasFiles(n) && !n.Down && (!n.Failing || l.State.Summary().MayHaveUnknown())
}

// settled reports whether each awaited node has had a plan, reported the files that
// are not in it, had those taken back or offered them as orphans, and reported again.
func (s *StorePlans) settled(view *model.View, awaited func(model.Node) bool) bool {
	return !slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return awaited(n) && !s.hasTold(n.ID) })
}

func (s *StorePlans) hasTold(store model.NodeID) bool {
	const rounds = 4
	last, ok := s.last.Load(store)
	return ok && last.(sentPlan).rounds >= rounds
}

// hasUnplaced reports whether a store last had a copy of one of the extents that was not placed on it.
func (s *StorePlans) hasUnplaced(store model.NodeID, extents []*model.Extent) bool {
	last, ok := s.last.Load(store)
	return ok && slices.ContainsFunc(extents, func(e *model.Extent) bool { return last.(sentPlan).offered[e.ID] != 0 })
}

// had is the plan with which a report was made. It is zero if that was not this leader's.
func (s *StorePlans) had(r *control.StoreReport) sentPlan {
	if last, ok := s.last.Load(r.Node); ok && last.(sentPlan).tag == r.Has {
		return last.(sentPlan)
	}
	return sentPlan{}
}

// next notes the plan that answers a report, and returns its tag.
func (s *StorePlans) next(r *control.StoreReport, catalog uint64, empty bool) uint64 {
	had := s.had(r)
	sent := sentPlan{tag: rand.Uint64() | 1, number: s.sent.Add(1), catalog: catalog, rounds: had.rounds + 1, answered: had.number, offered: map[model.ExtentID]uint64{}, salvaged: r.Salvaged, tight: r.Tight, unwritable: r.Unwritable}
	sent.empty, sent.emptied = empty, empty && had.empty
	for _, id := range r.Unplaced {
		sent.offered[id] = cmp.Or(had.offered[id], sent.number)
	}
	s.last.Store(r.Node, sent)
	return sent.tag
}
