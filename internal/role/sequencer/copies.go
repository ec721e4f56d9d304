package sequencer

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// watchCopies calls placeCopies, which looks at every extent, only when it has work.
// While the stores stay as they are, only an extent that has changed can need any.
func (o *office) watchCopies() func() error {
	var placed plan.Stores
	var version uint64
	return func() error {
		stores, catalog := o.stores(), o.state.Catalog()
		superseded := slices.ContainsFunc(stores.View.Nodes, func(n model.Node) bool { return plan.Superseded(stores.View, n) })
		if superseded || stores.View != placed.View || !maps.Equal(stores.Lost, placed.Lost) ||
			len(stores.Repairs(collect(catalog.SealedSince(version)))) > 0 {
			placed = plan.Stores{}
			if err := o.placeCopies(); err != nil {
				return err
			}
		}
		placed, version = stores, catalog.Version
		return nil
	}
}

func collect(extents iter.Seq[*model.Extent]) (all []model.Extent) {
	for e := range extents {
		all = append(all, *e)
	}
	return all
}

func (o *office) openExtent(ctx context.Context, r *control.ExtentRequest) (*model.Extent, error) {
	stores := o.writers.choose(o.stores(), r.Node, r.Avoid)
	if stores == nil {
		return nil, control.ErrNoStores
	}
	result, err := o.commit(ctx, &state.Command{OpenExtent: &state.OpenExtent{Node: r.Node, Session: r.Session, Stores: stores}})
	if err != nil {
		return nil, err
	}
	return &result.Extent, nil
}

func (o *office) planStore(ctx context.Context, r *control.StoreReport) (*control.StorePlan, error) {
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
