package sequencer

import (
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func (o *leadership) watchCopies() func() error {
	var watch plan.CopyWatch
	return func() error {
		stores, catalog := o.stores(), o.state.Catalog()
		if !watch.Due(stores, catalog) {
			return nil
		}
		if err := o.placeCopies(stores); err != nil {
			return err
		}
		watch.Done(stores, catalog)
		return nil
	}
}

func (o *leadership) placeCopies(stores plan.Stores) error {
	extents, _ := o.state.Extents(func(*model.Extent) bool { return true })
	forget, placements := stores.Copies(extents)
	for _, id := range forget {
		if _, err := o.commit(o.ctx, &state.Command{RemoveNode: &state.RemoveNode{ID: id}}); err != nil {
			return err
		}
		o.contacts.Forget(id)
	}
	return o.place(o.ctx, placements)
}

func (o *leadership) openExtent(ctx context.Context, r *control.ExtentRequest) (*model.Extent, error) {
	stores := o.writers.Choose(o.stores(), r.Node, r.Avoid)
	if stores == nil {
		return nil, control.ErrNoStores
	}
	result, err := o.commit(ctx, &state.Command{OpenExtent: &state.OpenExtent{Node: r.Node, Session: r.Session, Stores: stores}})
	if err != nil {
		return nil, err
	}
	return &result.Extent, nil
}

func (o *leadership) planStore(ctx context.Context, r *control.StoreReport) (*control.StorePlan, error) {
	// The store deletes what the plan leaves out, so a deposed leader must not answer.
	err := o.term.Barrier(ctx)
	if err == nil && len(r.Whole)+len(r.Lost) > 0 {
		_, err = o.commit(ctx, &state.Command{Copies: &control.StoreReport{Node: r.Node, Whole: r.Whole, Lost: r.Lost}})
	}
	if err != nil {
		return nil, err
	}
	if _, member := o.state.Summary().View.Node(r.Node); !member {
		return nil, fmt.Errorf("node %s: %w", r.Node, control.ErrNotFound)
	}
	o.noteDropped(r)
	next, takenBack := o.storePlans.Answer(o.state, r)
	return next, o.place(ctx, takenBack)
}
