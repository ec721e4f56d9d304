package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

// doubted reports whether the directory may have lost an account's stored identity, so that each of its events needs a lookup.
// The feed's words from before it went back are forgotten, so one that it has had since ends the doubt.
func (ids *identities) doubted(a *model.Account) bool {
	if !directory.IsPLC(a.DID) || a.Resolved.IsZero() || !ids.o.state.Summary().InDoubt(a.Resolved) {
		return false
	}
	restated, _ := ids.recentChange(a.DID) // with an error there is none
	return restated == nil
}

// disputeDoubted adds to a batch's disputed claims those of doubted accounts, if ingest had yet to hear of the doubt when it judged them.
func (ids *identities) disputeDoubted(b *model.Batch, heard int64) error {
	if watermark := ids.o.state.Summary().Watermark(); watermark == 0 || watermark == heard {
		return nil
	}
	dids := make([]string, len(b.Claims))
	for i := range b.Claims {
		dids[i] = b.Claims[i].DID
	}
	accounts, err := ids.o.state.Accounts(dids)
	for i := 0; err == nil && i < len(accounts); i++ {
		if b.Claims[i].Kind != model.ClaimRefusal && ids.doubted(&accounts[i]) {
			b.Disputed = append(b.Disputed, i)
		}
	}
	slices.Sort(b.Disputed)
	b.Disputed = slices.Compact(b.Disputed)
	return err
}

const (
	// unsureTogether doubted accounts of a sweep are looked up at once.
	unsureTogether = 8
	// unsurePatience is how long a question about one waits for its lookup.
	unsurePatience = 2 * time.Second
)

// noteUnsure has the doubted ones among a sweep's accounts looked up, since they may never send an event.
func (ids *identities) noteUnsure(accounts []model.Account) {
	for i := range accounts {
		if ids.doubted(&accounts[i]) {
			ids.unsure.add(accounts[i].DID, time.Now())
		}
	}
}

func (o *leadership) lookUpUnsure() error {
	var lookups sync.WaitGroup
	for _, did := range o.identities.unsure.take(unsureTogether, time.Now()) {
		lookups.Go(func() { _, _ = o.lookup(o.ctx, &did) }) // or else at the next sweep
	}
	lookups.Wait()
	return nil
}

// describeAccounts looks an account up first if it is asked for alone, as by the sync API, and is doubted.
// A leader that serves only replays has no identities, and makes no lookup.
func (o *leadership) describeAccounts(ctx context.Context, dids *[]string) (*[]model.Account, error) {
	accounts, err := o.state.Accounts(*dids)
	if err == nil && len(accounts) == 1 && o.identities != nil && o.identities.doubted(&accounts[0]) && o.identities.unsureAsked.Allow() {
		ctx, cancel := context.WithTimeout(ctx, unsurePatience)
		defer cancel()
		_, _ = o.lookup(ctx, &accounts[0].DID) // with no answer, what is stored is the best that we have
		accounts, err = o.state.Accounts(*dids)
	}
	return &accounts, err
}
