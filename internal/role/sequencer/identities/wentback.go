package identities

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

// distrusted reports whether the directory may have lost an account's stored identity, so that each of its events needs a lookup.
// The feed's words from before it went back are forgotten, so one that it has had since ends the distrust.
func (ids *Leader) distrusted(a *model.Account) bool {
	if !directory.IsPLC(a.DID) || a.Resolved.IsZero() || !ids.State.Summary().Distrusts(a.Resolved) {
		return false
	}
	restated, _ := ids.recentChange(a.DID) // with an error there is none
	return restated == nil
}

// disputeDistrusted adds to a batch's disputed claims those of distrusted accounts, if ingest had yet to hear of the distrust when it judged them.
func (ids *Leader) disputeDistrusted(b *model.Batch, heard int64) error {
	if watermark := ids.State.Summary().Watermark(); watermark == 0 || watermark == heard {
		return nil
	}
	dids := make([]string, len(b.Claims))
	for i := range b.Claims {
		dids[i] = b.Claims[i].DID
	}
	accounts, err := ids.State.Accounts(dids)
	for i := 0; err == nil && i < len(accounts); i++ {
		if b.Claims[i].Kind != model.ClaimRefusal && ids.distrusted(&accounts[i]) {
			b.Disputed = append(b.Disputed, i)
		}
	}
	slices.Sort(b.Disputed)
	b.Disputed = slices.Compact(b.Disputed)
	return err
}

const (
	// unsureTogether distrusted accounts of a sweep are looked up at once.
	unsureTogether = 8
	// unsurePatience is how long a question about one waits for its lookup.
	unsurePatience = 2 * time.Second
)

// NoteUnsure has the distrusted ones among a sweep's accounts looked up, since they may never send an event.
func (ids *Leader) NoteUnsure(accounts []model.Account) {
	for i := range accounts {
		if ids.distrusted(&accounts[i]) {
			ids.unsure.add(accounts[i].DID, time.Now())
		}
	}
}

// DescribeAccounts looks an account up first if it is asked for alone, as by the sync API, and is distrusted.
func (ids *Leader) DescribeAccounts(ctx context.Context, dids *[]string) (*[]model.Account, error) {
	accounts, err := ids.State.Accounts(*dids)
	if err == nil && len(accounts) == 1 && ids.distrusted(&accounts[0]) && ids.unsureAsked.Allow() {
		ctx, cancel := context.WithTimeout(ctx, unsurePatience)
		defer cancel()
		_, _ = ids.Lookup(ctx, &accounts[0].DID) // with no answer, what is stored is the best that we have
		accounts, err = ids.State.Accounts(*dids)
	}
	return &accounts, err
}
