package keeping

import (
	"context"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	// A first import takes in new accounts until sweeps find fewer than fewListed in listingPause.
	// A new host has firstSweepTime to begin. Later accounts go through the log, which is only slower.
	fewListed, listingPause, firstSweepTime = 20, 5 * time.Second, time.Minute
)

// importRoom is how much more an import may write.
func (l *Leader) importRoom() int64 {
	onStores := plan.MeasureRoom(l.State.Summary().View, l.Contacts.Vitals).Free
	return min(onStores, max(l.keptRoom(l.State.Kept(control.KeptQuery{})).Free(), 1))
}

// ListImports answers control.ListImports.
func (l *Leader) ListImports(_ context.Context, after *string) (*control.ImportPage, error) {
	before := l.State.Kept(control.KeptQuery{})
	listed, end, err := l.State.ListArrivals(&control.Page{After: *after, Limit: control.MaxPage})
	page := &control.ImportPage{Next: listed.Next, Redactions: before.Bounds.Redactions.Made, Free: l.importRoom()}
	if listed.Next == "" {
		page.Next, page.CaughtUp, page.Final = end, true, before.Owing
	}
	page.Accounts = withHosts(slices.DeleteFunc(listed.Accounts, func(a model.Account) bool { return a.Status().Inactive }))
	if err == nil && before.ImportsAfterLoss() {
		page.Accounts, err = l.withoutUnkept(page.Accounts)
	}
	return page, err
}

func (l *Leader) withoutUnkept(accounts []control.HostedDID) (kept []control.HostedDID, _ error) {
	var dids []string
	for _, account := range accounts {
		dids = append(dids, account.DID)
	}
	unkept, err := l.State.AreUnkept(dids)
	for i, account := range accounts {
		if !unkept[i] {
			kept = append(kept, account)
		}
	}
	return kept, err
}

// PendingImports answers control.PendingImports.
func (l *Leader) PendingImports(_ context.Context, after *string) (*control.ImportPage, error) {
	page := &control.ImportPage{Redactions: l.State.Kept(control.KeptQuery{}).Bounds.Redactions.Made, Free: l.importRoom()}
	dids, err := l.State.PendingImports(*after)
	page.Final = len(dids) == 0
	if page.Final || err != nil {
		return page, err
	}
	accounts, err := l.State.Accounts(dids)
	page.Accounts, page.Next = withHosts(accounts), dids[len(dids)-1]
	return page, err
}

func withHosts(accounts []model.Account) (dids []control.HostedDID) {
	for i := range accounts {
		dids = append(dids, control.HostedDID{DID: accounts[i].DID, Host: accounts[i].Identity.Host})
	}
	return dids
}

// chooseScopes keeps what any node asks for, as far as it fits.
func (l *Leader) chooseScopes() error {
	summary, stored := l.State.Summary(), l.State.KeepWishes()
	view, heard := summary.View, model.KeepWishes{}
	for _, n := range view.Nodes {
		if v := l.Contacts.Vitals(n.ID); !n.Down && v.Version != 0 {
			heard[n.ID] = v.Keeps
		}
	}
	if len(heard) == 0 || !l.knowsRoom() {
		return nil
	}
	list := l.State.Kept(control.KeptQuery{})
	kept, _ := list.Patterns()
	wanted, wishes := stored.Grant(kept, heard, len(heard) == len(view.Nodes) && len(summary.Awaited) == 0)
	wanted, refused := l.keptRoom(list).Admit(&list.Keeping, wanted)
	if earlier := l.refusals.patterns.Swap(&refused); len(refused) > 0 && (earlier == nil || !slices.Equal(*earlier, refused)) {
		l.Log.Warn("an import of records is refused, since it does not fit their budget", "collections", refused)
	}
	var command storage.KeepCommand
	if !maps.Equal(wishes, stored) {
		command.Wishes = wishes
	}
	changes := !slices.Equal(wanted, kept)
	if changes {
		l.Log.Info("the collections whose records are kept change", "from", kept, "to", wanted)
		if command.Stop = len(wanted) == 0; !command.Stop {
			command.Scopes = &wanted
		}
	}
	if changes || command.Wishes != nil {
		if _, err := l.keep(l.Ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// closeImport decides when the first import has met the accounts that existed before it.
// It waits only for the hosts of its first minute, or new ones could keep it open for ever.
func (l *Leader) closeImport() leading.Task {
	since, began, listed, early := time.Now(), l.Now(), l.Listed.Load(), int64(0)
	return func() error {
		list, summary := l.State.Kept(control.KeptQuery{}), l.State.Summary()
		if summary.LastArrival == 0 && !summary.Unnumbered {
			since, began = time.Now(), l.Now()
		}
		if len(list.Scopes) == 0 || list.Owing {
			began = l.Now()
			return nil
		}
		var accounts int64
		for h := range l.State.UnlistedHosts(0) {
			if h.Added.Sub(began) >= firstSweepTime {
				continue
			}
			accounts += h.Accounts
			if !h.Swept && l.Now().Sub(h.Added).Abs() < firstSweepTime {
				since = time.Now()
			}
		}
		if now := l.Listed.Load(); now-listed >= fewListed && (accounts != early || l.Now().Sub(began) < firstSweepTime) {
			since, listed, early = time.Now(), now, accounts
		}
		if time.Since(since) < listingPause {
			return nil
		}
		_, err := l.keep(l.Ctx, storage.KeepCommand{Owing: true})
		return err
	}
}
