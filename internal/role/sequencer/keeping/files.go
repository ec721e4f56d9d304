package keeping

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// List answers control.ListKept.
func (l *Leader) List(ctx context.Context, query *control.KeptQuery) (*control.KeptList, error) {
	barrier := l.Raft.Barrier
	if len(l.State.Kept(control.KeptQuery{}).Scopes) == 0 { // every store keeps asking whether that has changed
		barrier = l.BarrierWithBeat
	}
	if err := barrier(ctx); err != nil {
		return nil, err
	}
	var lacking model.Lack // which is counted before the head is read, since what mends it lies before that
	if query.Last == 0 && len(l.State.Kept(*query).Scopes) > 0 {
		lacking = model.Lack{Hosts: l.State.SumHosts().Unlisted, Accounts: int64(l.State.DebtCount())}
	}
	list := l.State.Kept(*query)
	if query.Last == 0 && len(list.Scopes) > 0 { // and again, since Lacked may have grown meanwhile
		list.Lacking = lacking.Or(model.Lack{Accounts: int64(l.State.DebtCount())})
		list.Lacking.Accounts += list.Unkept
		list.Room = l.keptRoom(list)
	}
	return list, nil
}

func (l *Leader) keep(ctx context.Context, c storage.KeepCommand) (*state.Result, error) {
	return l.Commit(ctx, &state.Command{Keep: &c})
}

// Begin answers control.BeginKept.
func (l *Leader) Begin(ctx context.Context, d *control.KeptDraft) (*model.Extent, error) {
	if err := l.admitKept(d); err != nil {
		return nil, err
	}
	chosen := l.Upkeep.Stores().NewExtent(0, d.Avoid, nil)
	if len(chosen) == 0 {
		return nil, control.ErrNoStores
	}
	d.Avoid, d.Optional, d.Oldest = nil, false, 0
	result, err := l.keep(ctx, storage.KeepCommand{Begin: d, Stores: chosen})
	if err != nil {
		return nil, err
	}
	return &result.Extent, nil
}

// Seal answers control.SealKept.
func (l *Leader) Seal(ctx context.Context, id *model.ExtentID) (*control.None, error) {
	if _, err := l.keep(ctx, storage.KeepCommand{Seal: *id}); err != nil {
		return nil, err
	}
	var copied bool
	err := l.Await(ctx, func(*state.Summary) (settled bool) {
		settled, copied = l.State.KeptDraftSettled(*id)
		return settled
	})
	if err == nil && !copied {
		err = control.ErrKeepingMoved
	}
	return &control.None{}, err
}
