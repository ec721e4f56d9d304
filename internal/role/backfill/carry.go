package backfill

import (
	"context"
	"hash/maphash"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// carry ends an import of what was kept before. For the accounts that still owe their records, it imports the former rows that
// count, since their hosts may be gone for good. It fails while a file that may have such rows, or their deaths, cannot be read.
func (im *importer) carry(ctx context.Context) error {
	s := im.Server
	owed := map[uint64]bool{}
	for page := (control.Page{Limit: control.MaxPage}); ; {
		listed, err := control.CallOrGiveUp(ctx, im.Control, control.ListOwed, &page)
		if err != nil {
			return err
		} else if len(listed.DIDs) == 0 {
			break
		}
		for _, page.After = range listed.DIDs {
			owed[maphash.String(s.seed, page.After)] = true
		}
	}
	if len(owed) == 0 {
		return nil
	}
	state, err := s.caughtUp(ctx)
	if err != nil {
		return err
	}
	im.redactions = min(im.redactions, state.Bounds.Redactions.Made)
	name := &records.Name{Selection: records.Selection{Collections: im.patterns}, Epoch: state.Epoch, Tip: state.Through, Former: true}
	for _, seqs := range []model.SeqRange{{Last: im.scope.Floor - 1}, {After: model.FirstLogRow, Last: im.scope.Since}} {
		if err := s.scan(ctx, name, seqs, func(r *jetstream.Row) bool {
			if owed[maphash.Bytes(s.seed, r.DID)] {
				r.Kind = jetstream.CreateRow
				im.carried = append(im.carried, *r)
			}
			return true
		}, func() { im.addCarried(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// addCarried comes between two blocks, since it may wait for room.
func (im *importer) addCarried(ctx context.Context) {
	for i := range im.carried {
		im.addRow(ctx, &im.carried[i])
	}
	im.carried = nil
}
