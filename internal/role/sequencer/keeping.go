package sequencer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const (
	// A first import takes in new accounts until sweeps find fewer than fewListed in listingPause.
	// A new host has firstSweepTime to begin. Later accounts go through the log, which is only slower.
	fewListed, listingPause, firstSweepTime = 20, 5 * time.Second, time.Minute
)

// recentHeads are the heads of the last control.KeptLag. It is safe for concurrent use.
type recentHeads struct {
	mu    sync.Mutex
	heads []datedHead
}

type datedHead struct {
	at   time.Time
	head model.Seq
}

// oldest takes the present head.
func (r *recentHeads) oldest(head model.Seq, now time.Time) model.Seq {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heads = append(r.heads, datedHead{now, head})
	for now.Sub(r.heads[0].at) > control.KeptLag {
		r.heads = r.heads[1:]
	}
	return r.heads[0].head
}

func (s *Service) handleKeepingCalls() {
	var heads recentHeads
	serve(s, control.ListKept, func(o *leadership, ctx context.Context, query *control.KeptQuery) (*control.KeptList, error) {
		asked := time.Now()
		if err := o.term.Barrier(ctx); err != nil {
			return nil, err
		}
		var lacking model.Lack // which is counted before the head is read, since what mends it lies before that
		if query.Last == 0 && len(s.state.Kept(*query).Scopes) > 0 {
			lacking = model.Lack{Hosts: s.state.SumHosts().Unlisted, Accounts: int64(s.state.DebtCount())}
		}
		list := s.state.Kept(*query)
		if query.Last == 0 && len(list.Scopes) > 0 { // and again, since Lacked may have grown meanwhile
			list.Lacking = lacking.Or(model.Lack{Accounts: int64(s.state.DebtCount())})
			list.Lacking.Accounts += list.Unkept
			list.Room = o.keptRoom(list)
		}
		list.Due = list.Bounds.BeforeJumps(heads.oldest(list.Bounds.Head, asked))
		return list, nil
	})
	serve(s, control.MissKept, ofUpkeep((*upkeep.Leader).MissKept))
	serve(s, control.ListStandIns, ofUpkeep((*upkeep.Leader).ListStandIns))
	serve(s, control.BeginKept, (*leadership).beginKept)
	serve(s, control.SealKept, (*leadership).sealKept)
	serveCommand(s, control.ChangeKept, func(c *control.KeptChange) *state.Command {
		return &state.Command{Keep: &storage.KeepCommand{Change: c}}
	})
	serve(s, control.ListImports, current(withRoom(s.listImports)))
	serve(s, control.PendingImports, current(withRoom(s.pendingImports)))
	serve(s, control.FindReader, query(func(did *string) (control.HostReader, error) {
		accounts, err := s.state.Accounts([]string{*did})
		host, _ := s.state.Host(accounts[0].Identity.Host)
		return control.HostReader{Host: host.ID, Node: host.Node}, err
	}))
	serve(s, control.ListOwed, current(query(func(page *control.Page) (owed control.OwedPage, err error) {
		owed.Accounts = s.state.SumHosts().Accounts
		owed.DIDs, err = s.state.AllDebtors(page)
		return owed, err
	})))
	serve(s, control.ListUnkept, current(query(func(page *control.Page) (unkept control.OwedPage, err error) {
		unkept.DIDs, err = s.state.ListUnkept(page)
		return unkept, err
	})))
	serve(s, control.ListUnlisted, query(func(after *model.HostID) (page []model.Host, _ error) {
		for h := range s.state.UnlistedHosts(*after) {
			if page = append(page, h); len(page) == control.MaxPage {
				break
			}
		}
		return page, nil
	}))
}

func (o *leadership) keep(ctx context.Context, c storage.KeepCommand) (*state.Result, error) {
	return o.commit(ctx, &state.Command{Keep: &c})
}

func (o *leadership) beginKept(ctx context.Context, d *control.KeptDraft) (*model.Extent, error) {
	if err := o.admitKept(d); err != nil {
		return nil, err
	}
	chosen := o.stores().NewExtent(0, d.Avoid, nil)
	if len(chosen) == 0 {
		return nil, control.ErrNoStores
	}
	d.Avoid, d.Optional, d.Oldest = nil, false, 0
	result, err := o.keep(ctx, storage.KeepCommand{Begin: d, Stores: chosen})
	if err != nil {
		return nil, err
	}
	return &result.Extent, nil
}

func (o *leadership) sealKept(ctx context.Context, id *model.ExtentID) (*control.None, error) {
	if _, err := o.keep(ctx, storage.KeepCommand{Seal: *id}); err != nil {
		return nil, err
	}
	var copied bool
	err := o.await(ctx, func(*state.Summary) (settled bool) {
		settled, copied = o.state.KeptDraftSettled(*id)
		return settled
	})
	if err == nil && !copied {
		err = control.ErrKeepingMoved
	}
	return &control.None{}, err
}

func withRoom(list func(*string) (control.ImportPage, error)) func(*leadership, context.Context, *string) (*control.ImportPage, error) {
	return func(o *leadership, _ context.Context, after *string) (*control.ImportPage, error) {
		page, err := list(after)
		onStores := plan.MeasureRoom(o.state.Summary().View, o.contacts.Vitals).Free
		page.Free = min(onStores, max(o.keptRoom(o.state.Kept(control.KeptQuery{})).Free(), 1))
		return &page, err
	}
}

func (s *Service) listImports(after *string) (control.ImportPage, error) {
	before := s.state.Kept(control.KeptQuery{})
	listed, end, err := s.state.ListArrivals(&control.Page{After: *after, Limit: control.MaxPage})
	page := control.ImportPage{Next: listed.Next, Redactions: before.Bounds.Redactions.Made}
	if listed.Next == "" {
		page.Next, page.CaughtUp, page.Final = end, true, before.Owing
	}
	page.Accounts = withHosts(slices.DeleteFunc(listed.Accounts, func(a model.Account) bool { return a.Status().Inactive }))
	if err == nil && before.ImportsAfterLoss() {
		page.Accounts, err = s.withoutUnkept(page.Accounts)
	}
	return page, err
}

func (s *Service) withoutUnkept(accounts []control.HostedDID) (kept []control.HostedDID, _ error) {
	var dids []string
	for _, account := range accounts {
		dids = append(dids, account.DID)
	}
	unkept, err := s.state.AreUnkept(dids)
	for i, account := range accounts {
		if !unkept[i] {
			kept = append(kept, account)
		}
	}
	return kept, err
}

func (s *Service) pendingImports(after *string) (control.ImportPage, error) {
	page := control.ImportPage{Redactions: s.state.Kept(control.KeptQuery{}).Bounds.Redactions.Made}
	dids, err := s.state.PendingImports(*after)
	if page.Final = len(dids) == 0; page.Final || err != nil {
		return page, err
	}
	accounts, err := s.state.Accounts(dids)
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
func (o *leadership) chooseScopes() error {
	summary, stored := o.state.Summary(), o.state.KeepWishes()
	view, heard := summary.View, model.KeepWishes{}
	for _, n := range view.Nodes {
		if v := o.contacts.Vitals(n.ID); !n.Down && v.Version != 0 {
			heard[n.ID] = v.Keeps
		}
	}
	if len(heard) == 0 || !o.knowsRoom() {
		return nil
	}
	list := o.state.Kept(control.KeptQuery{})
	kept, _ := list.Patterns()
	wanted, wishes := stored.Grant(kept, heard, len(heard) == len(view.Nodes) && len(summary.Awaited) == 0)
	wanted, refused := o.keptRoom(list).Admit(&list.Keeping, wanted)
	if earlier := o.keptRefusals.patterns.Swap(&refused); len(refused) > 0 && (earlier == nil || !slices.Equal(*earlier, refused)) {
		o.Log.Warn("an import of records is refused, since it does not fit their budget", "collections", refused)
	}
	var command storage.KeepCommand
	if !maps.Equal(wishes, stored) {
		command.Wishes = wishes
	}
	changes := !slices.Equal(wanted, kept)
	if changes {
		o.Log.Info("the collections whose records are kept change", "from", kept, "to", wanted)
		if command.Stop = len(wanted) == 0; !command.Stop {
			command.Scopes = &wanted
		}
	}
	if changes || command.Wishes != nil {
		if _, err := o.keep(o.ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// closeImport decides when the first import has met the accounts that existed before it.
// It waits only for the hosts of its first minute, or new ones could keep it open for ever.
func (o *leadership) closeImport() task {
	since, began, listed, early := time.Now(), o.now(), o.listed.Load(), int64(0)
	return func() error {
		list, summary := o.state.Kept(control.KeptQuery{}), o.state.Summary()
		if summary.LastArrival == 0 && !summary.Unnumbered {
			since, began = time.Now(), o.now()
		}
		if len(list.Scopes) == 0 || list.Owing {
			began = o.now()
			return nil
		}
		var accounts int64
		for h := range o.state.UnlistedHosts(0) {
			if h.Added.Sub(began) >= firstSweepTime {
				continue
			}
			if accounts += h.Accounts; !h.Swept && o.now().Sub(h.Added).Abs() < firstSweepTime {
				since = time.Now()
			}
		}
		if now := o.listed.Load(); now-listed >= fewListed && (accounts != early || o.now().Sub(began) < firstSweepTime) {
			since, listed, early = time.Now(), now, accounts
		}
		if time.Since(since) < listingPause {
			return nil
		}
		_, err := o.keep(o.ctx, storage.KeepCommand{Owing: true})
		return err
	}
}
