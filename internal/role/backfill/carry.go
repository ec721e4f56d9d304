package backfill

import (
	"context"
	"hash/maphash"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// carry ends an import of what was kept before. For the accounts that still owe their records, it imports the former rows that
// count, since their hosts may be gone for good. It fails while a file that may have such rows, or their deaths, cannot be read.
// The rows of inactive accounts come along for Recall, but no lost file is awaited for their sake.
func (im *importer) carry(ctx context.Context) error {
	s := im.Server
	owed, err := im.debtors(ctx)
	if err != nil || len(owed) == 0 && im.lacksFiles.Load() {
		return err
	}
	state, err := s.caughtUp(ctx)
	if err != nil {
		return err
	}
	im.redactions = min(im.redactions, state.Bounds.Redactions.Made)
	name := &records.Name{Selection: records.Selection{Collections: im.patterns, Paused: true}, Epoch: state.Epoch, Tip: state.Through, Former: true, Pauses: state.Pauses()}
	scan := func(last int64, visit func(*jetstream.Row, uint64)) error {
		each := func(r *jetstream.Row) bool { visit(r, maphash.Bytes(s.seed, r.DID)); return true }
		if err := s.scanRows(ctx, name, model.SeqRange{Last: im.scope.Floor - 1}, each, func() { im.addCarried(ctx) }); err != nil {
			return err
		}
		return s.scanRows(ctx, name, model.SeqRange{After: model.FirstLogRow, Last: last}, each, func() { im.addCarried(ctx) })
	}
	if state.Gap != 0 { // it may have deleted records of any account that was not at its present head by then
		if err := scan(state.Gap, func(r *jetstream.Row, account uint64) {
			if rev := owed[account]; rev != 0 && rev.String() == string(r.Rev) {
				owed[account] = 0
			}
		}); err != nil {
			return err
		}
	}
	return scan(im.scope.Since, func(r *jetstream.Row, account uint64) {
		if rev, owes := owed[account]; r.HasRecord() && (owes && rev == 0 || (owes || records.IsPaused(r)) && state.Gap == 0) {
			r.Kind = jetstream.CreateRow
			im.carried = append(im.carried, *r)
		}
	})
}

// debtors has the rev in the feed, if there is any, by the hash of each account that owes its records.
func (im *importer) debtors(ctx context.Context) (map[uint64]tid.TID, error) {
	revs := map[uint64]tid.TID{}
	for page := (control.Page{Limit: control.MaxPage}); ; {
		listed, err := control.CallOrGiveUp(ctx, im.Control, control.ListOwed, &page)
		if err != nil {
			return nil, err
		} else if len(listed.DIDs) == 0 {
			return revs, nil
		}
		accounts, err := control.CallOrGiveUp(ctx, im.Control, control.Accounts, &listed.DIDs)
		if err != nil {
			return nil, err
		}
		for _, a := range *accounts {
			page.After, revs[maphash.String(im.Server.seed, a.DID)] = a.DID, a.Head.Rev
		}
	}
}

// addCarried comes between two blocks, since it may wait for room.
func (im *importer) addCarried(ctx context.Context) {
	for i := range im.carried {
		im.addRow(ctx, &im.carried[i])
	}
	im.carried = nil
}
