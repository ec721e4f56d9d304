package sequencer

import (
	"context"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const maxPlacements = 1000 // in one entry

// PlaceCopies finds stores for the extents that lack some. It returns the nodes that it has removed, as replaced and empty.
func (u *Upkeep) PlaceCopies() (removed []model.NodeID, err error) {
	stores, catalog := u.Stores(), u.State.Catalog()
	if !u.copies.Due(stores, catalog) {
		return nil, nil
	}
	forget, placements := stores.Copies(u.State.Extents(func(*model.Extent) bool { return true }))
	for i, id := range forget {
		if _, err := u.Commit(&state.Command{RemoveNode: &state.RemoveNode{ID: id}}); err != nil {
			return forget[:i], err
		}
	}
	if err = u.place(placements); err == nil {
		u.copies.Done(stores, catalog)
	}
	return forget, err
}

func (o *leadership) placeCopies() error {
	removed, err := o.upkeep.PlaceCopies()
	for _, id := range removed {
		o.contacts.Forget(id)
	}
	return err
}

func (u *Upkeep) place(placements []state.Placement) error {
	for some := range slices.Chunk(placements, maxPlacements) {
		if _, err := u.Commit(&state.Command{Place: some}); err != nil {
			return err
		}
	}
	return nil
}

// OpenExtent answers control.OpenExtent.
func (u *Upkeep) OpenExtent(_ context.Context, r *control.ExtentRequest) (*model.Extent, error) {
	stores := u.Stores()
	chosen := u.writers.Choose(stores, r.Node, r.Avoid)
	if chosen == nil {
		return nil, control.ErrNoStores
	}
	result, err := u.Commit(&state.Command{OpenExtent: &state.OpenExtent{Node: r.Node, Session: r.Session, Stores: chosen}})
	if err != nil {
		return nil, err
	}
	result.Extent.Limit = stores.ExtentBytes()
	return &result.Extent, nil
}

// PlanStore answers control.PlanStore.
func (u *Upkeep) PlanStore(_ context.Context, r *control.StoreReport) (*control.StorePlan, error) {
	if len(r.Whole)+len(r.Lost) > 0 {
		if _, err := u.Commit(&state.Command{Copies: &control.StoreReport{Node: r.Node, Whole: r.Whole, Lost: r.Lost}}); err != nil {
			return nil, err
		}
	}
	summary := u.State.Summary()
	if _, member := summary.View.Node(r.Node); !member {
		return nil, fmt.Errorf("node %s: %w", r.Node, control.ErrNotFound)
	}
	u.noteDropped(r)
	next, takenBack := u.plans.Answer(u.State, r)
	workspace := u.Stores().Workspace
	for _, d := range summary.Drafts {
		if upkeep.Urgent(summary, &d, workspace) {
			next.Urgent = append(next.Urgent, d.ID)
		}
	}
	return next, u.place(takenBack)
}

// noteDropped tells the erasure which dropped extents a store still has.
func (u *Upkeep) noteDropped(r *control.StoreReport) {
	dropped := slices.DeleteFunc(slices.Clone(r.Unplaced), func(id model.ExtentID) bool {
		_, live := u.State.Extent(id)
		return live
	})
	u.mu.Lock()
	defer u.mu.Unlock()
	u.erasure.Reported(r.Node, u.plans.had(r).number, dropped)
}
