package backfill

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// carry ends an import of what was kept before. For the accounts that still owe their records, it imports the former rows that
// count, since their hosts may be gone for good. It fails while a file that may have such rows, or their deaths, cannot be read.
// The rows of paused accounts come along for Recall, and those that a gap may have deleted as spare ones.
func (im *importer) carry(ctx context.Context, afterLoss bool) error {
	s := im.Server
	heirs, err := im.heirs(ctx, afterLoss)
	if err != nil || len(heirs) == 0 {
		return err
	}
	state, err := s.caughtUp(ctx)
	if err != nil {
		return err
	}
	im.redactions = min(im.redactions, state.Bounds.Redactions.Made)
	name := &records.Name{Selection: records.Selection{Collections: im.patterns, Paused: true}, Epoch: state.Epoch, Tip: state.Through, Former: true, Spare: true, Pauses: state.Pauses}
	scan := func(last int64, visit func(*jetstream.Row)) error {
		each := func(r *jetstream.Row) bool { visit(r); return true }
		if err := s.scanRows(ctx, name, model.SeqRange{Last: im.scope.Floor - 1}, each, func() { im.addCarried(ctx) }); err != nil {
			return err
		}
		return s.scanRows(ctx, name, model.SeqRange{After: model.FirstLogRow, Last: last}, each, func() { im.addCarried(ctx) })
	}
	heirOf := func(r *jetstream.Row) *heir { return heirs[maphash.Bytes(s.seed, r.DID)] }
	if state.Gap != 0 { // it may have deleted records of any account that was not at its present head by then
		for _, h := range heirs {
			if h.silence.SpansGap(&state.Keeping) {
				h.rev = 0
			}
		}
		// A row shows that too, for a head that was told again, or before silences were noted.
		if err := scan(state.Gap, func(r *jetstream.Row) {
			if h := heirOf(r); h != nil && h.rev != 0 && h.rev.String() == string(records.Rev(r)) {
				h.rev = 0
			}
		}); err != nil {
			return err
		}
	}
	if err := scan(im.scope.Since, func(r *jetstream.Row) {
		h := heirOf(r)
		if h == nil || !r.HasRecord() {
			return
		}
		wroteInAGap := state.Gap != 0 && h.rev != 0 && r.Seq <= state.Intact
		if wroteInAGap || h.mayLackADeath(&state.Keeping) {
			im.spare(h, r)
		} else {
			im.inherit(h, r)
		}
	}); err != nil {
		return err
	}
	return im.scanUndone(ctx, state, name, func(r *jetstream.Row) { im.inherit(heirOf(r), r) })
}

// heir is an account that has got no export in the import.
type heir struct {
	rev     tid.TID // in the feed, until it is known to have written nothing in the gap
	silence model.Silence
	paused  bool
	listed  tid.TID // the rev on its host's list, if the feed has none
	// These are those of its debt.
	delivered, missed bool
	// imported is set if the import has met it, and the budget has since left records out. Its spare rows may then be the only ones.
	imported bool
	// These are set once the sequencer is to hear of them.
	spared, returned bool
}

// mayLackADeath reports an account whose tree may have changed unseen since the last purge, and whose records have not come since.
// The death that says so has no row, so a file that was taken from a later, purged history lacks it.
func (h *heir) mayLackADeath(k *model.Keeping) bool {
	return k.LacksDeaths && !h.delivered && (h.missed || h.silence.Since > k.Clean)
}

// isPaused reports an inactive account that may return to the records that it had here.
func isPaused(a *model.Account) bool {
	status := a.Status()
	return status.Inactive && status != model.Deleted && a.StatusSeq != 0
}

func (im *importer) inherit(h *heir, r *jetstream.Row) {
	if h == nil || !r.HasRecord() || h.imported && !records.IsSpare(r) {
		return
	}
	if !records.IsSpare(r) {
		r.Kind = jetstream.CreateRow
		switch {
		case h.paused:
			records.Pause(r)
		case !records.IsPaused(r) || h.rev != 0:
		case h.delivered && (h.listed == 0 || h.listed.String() == string(records.Rev(r))):
			records.Unpause(r) // its return's entry was in the gap, and was of the same head
		case !h.returned:
			h.returned, im.returned = true, append(im.returned, string(r.DID))
		}
	}
	im.carried = append(im.carried, *r)
}

// spare is inherit for a row that counts only if it turns out to be part of the head's tree.
func (im *importer) spare(h *heir, r *jetstream.Row) {
	if len(r.Payload) == 0 {
		return
	}
	records.Spare(r, nil)
	im.inherit(h, r)
	if !h.spared {
		h.spared, im.spared = true, append(im.spared, string(r.DID))
	}
}

// accountPages gives a page of accounts. It moves the page on, and after the last to the beginning.
type accountPages func(context.Context, *control.Page) ([]model.Account, error)

// heirs are the accounts that owe their records, are paused or are unkept, by their hashes.
// An account can go from one of those lists to another, so the first are read again at the end.
func (im *importer) heirs(ctx context.Context, afterLoss bool) (map[uint64]*heir, error) {
	heirs := map[uint64]*heir{}
	lacking := []accountPages{im.listedBy(control.ListOwed), im.listedBy(control.ListUnkept)}
	for _, next := range slices.Concat(lacking, []accountPages{im.nextPaused}, lacking) {
		for page, more := (control.Page{Limit: control.MaxPage}), true; more; more = page.After != "" {
			accounts, err := next(ctx, &page)
			if err != nil {
				return nil, err
			} else if len(accounts) > 0 && im.lacksFiles.Load() {
				return nil, errors.New("a file is missing that may have records which no host gives")
			}
			if err := im.addHeirs(ctx, heirs, accounts, afterLoss); err != nil {
				return nil, err
			}
		}
	}
	return heirs, nil
}

func (im *importer) addHeirs(ctx context.Context, heirs map[uint64]*heir, accounts []model.Account, afterLoss bool) error {
	var request control.DebtsRequest
	for i := range accounts {
		request.DIDs = append(request.DIDs, accounts[i].DID)
	}
	debts, err := control.CallOrGiveUp(ctx, im.Control, control.Debts, &request)
	if err != nil {
		return err
	}
	for i := range accounts {
		a := &accounts[i]
		h := &heir{rev: a.Head.Rev, silence: a.Silence, paused: a.Status().Inactive}
		h.delivered, h.missed = debts.Debtors[i].Delivered, debts.Debtors[i].Missed
		h.imported = !afterLoss && !h.paused && debts.Debtors[i].Unkept && !debts.Debtors[i].Owed()
		if h.rev == 0 {
			h.listed = a.Listed.Rev
		}
		heirs[maphash.String(im.Server.seed, a.DID)] = h
	}
	return nil
}

func (im *importer) listedBy(method rpc.Method[control.Page, control.OwedPage]) accountPages {
	return func(ctx context.Context, page *control.Page) ([]model.Account, error) {
		listed, err := control.CallOrGiveUp(ctx, im.Control, method, page)
		page.After = ""
		if err != nil || len(listed.DIDs) == 0 {
			return nil, err
		}
		page.After = listed.DIDs[len(listed.DIDs)-1]
		accounts, err := control.CallOrGiveUp(ctx, im.Control, control.Accounts, &listed.DIDs)
		if err != nil {
			return nil, err
		}
		return *accounts, nil
	}
}

func (im *importer) nextPaused(ctx context.Context, page *control.Page) ([]model.Account, error) {
	listed, err := control.CallOrGiveUp(ctx, im.Control, control.ListAccounts, page)
	if err != nil {
		return nil, err
	}
	page.After = listed.Next
	return slices.DeleteFunc(listed.Accounts, func(a model.Account) bool { return !isPaused(&a) }), nil
}

// addCarried comes between two blocks, since it may wait for room.
func (im *importer) addCarried(ctx context.Context) {
	for i := range im.carried {
		im.addRow(ctx, &im.carried[i])
	}
	note := func(change control.KeptChange) {
		change.Epoch = im.change.Epoch
		im.commitInTurn(ctx, func() error { return im.commit(ctx, &change) })
	}
	for dids := range slices.Chunk(im.spared, control.MaxPage) {
		note(control.KeptChange{Spared: dids})
	}
	for dids := range slices.Chunk(im.returned, control.MaxPage) {
		note(control.KeptChange{Returned: dids})
	}
	im.carried, im.spared, im.returned = nil, nil, nil
}
