package backfill

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// recalledRows are read again for each page, to leave out the accounts that earlier pages had.
const recalledRows = 1_000_000

// Members returns up to limit accounts that have a record in a collection, in the order of their oldest. Next is 0 at the end.
// A cursor is a seq, so one from before the collection was imported again only brings repeats.
func (s *Server) Members(ctx context.Context, collection string, cursor int64, limit int) (dids []string, next int64, err error) {
	name := &records.Name{Selection: records.Selection{Collections: model.Patterns{collection}}}
	state, err := s.fresh(ctx, &name.Selection, 0)
	if err != nil {
		return nil, 0, err
	}
	if name.Epoch, name.Tip = state.Epoch, state.Through; !state.Scope(collection).Reaches(cursor) {
		cursor = 0
	}
	seen, recalled := map[string]bool{}, 0
	isNew := func(r *jetstream.Row) bool {
		if seen[string(r.DID)] {
			return false
		}
		seen[string(r.DID)] = true
		return true
	}
	if err := s.scan(ctx, name, model.SeqRange{Last: min(cursor, name.Tip)}, func(r *jetstream.Row) bool {
		isNew(r)
		recalled++
		return recalled < recalledRows
	}); err != nil {
		return nil, 0, err
	}
	err = s.scan(ctx, name, model.SeqRange{After: cursor, Last: name.Tip}, func(r *jetstream.Row) bool {
		switch {
		case !isNew(r):
		case len(dids) == limit:
			next = cursor
		default:
			dids, cursor = append(dids, string(r.DID)), r.Seq
		}
		return next == 0
	})
	return dids, next, err
}

// scan visits the records within some seqs, in order, until visit returns false.
func (s *Server) scan(ctx context.Context, name *records.Name, seqs model.SeqRange, visit func(*jetstream.Row) bool) (err error) {
	const groupRows, groupBytes = 1 << 14, 4 << 20
	more := true
	for err == nil && more && seqs.After < seqs.Last {
		err = persist(ctx, func() error {
			list, rest, err := s.listFor(ctx, name, seqs)
			for err == nil && more && len(rest) > 0 {
				group := 1
				for ; group < min(len(rest), parallelReads); group++ {
					if rows, bytes := sizeOf(rest[:group+1]...); rows > groupRows || bytes > groupBytes {
						break
					}
				}
				if err = s.withRows(ctx, name, seqs, list, slices.Clone(rest[:group]), func(rows []jetstream.Row, _ []byte) {
					for i := 0; i < len(rows) && more; i++ {
						more = !rows[i].HasRecord() || visit(&rows[i])
					}
				}); err == nil {
					seqs.After, rest = rest[group-1].file.Last, rest[group:]
				}
			}
			if err == nil {
				seqs.After = listedThrough(list, seqs)
			}
			return err
		})
	}
	return err
}
