package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// sweptAccounts answers with all that was committed before the call.
func (o *leadership) sweptAccounts(ctx context.Context, dids *[]string) (*model.Accounts, error) {
	barrier := o.Raft.Barrier
	if len(*dids) <= control.FewAccounts {
		barrier = o.barrierWithBeat
	}
	if err := barrier(ctx); err != nil {
		return nil, err
	}
	accounts, err := o.State.Accounts(*dids)
	o.identities.NoteUnsure(accounts)
	return new(model.Accounts(accounts)), err
}

func (o *leadership) noteCompared(ctx context.Context, comparison *control.Comparison) (*control.None, error) {
	_, err := o.commitWithBeat(ctx, &state.Command{Compared: comparison})
	return &control.None{}, err
}

// noteListed takes one page at a time, however many nodes sweep, so that a live batch waits behind one at most.
func (o *leadership) noteListed(ctx context.Context, listing *control.Listing) (*control.None, error) {
	o.listed.Add(int64(len(listing.Accounts)))
	if len(listing.Accounts) > control.FewAccounts { // a small host's whole list need not wait behind a large one's pages
		wait.Sleep(ctx, o.listingPace.turn(len(listing.Accounts), o.State.Summary().Bounds.Head, time.Now()))
	}
	o.listing.Lock()
	defer o.listing.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	_, err := o.Commit(ctx, &state.Command{Listing: listing})
	return &control.None{}, err
}
