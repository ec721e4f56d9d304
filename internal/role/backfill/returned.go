package backfill

import (
	"context"
	"hash/maphash"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

const cachedReturns = 256

// entryPart is what an entry has of one collection.
type entryPart struct {
	history         uint64
	seqs            model.SeqRange
	did, collection string
}

// dropUnreturned leaves out the records of accounts that were synced after a tip, unless the sync has brought their paths back.
func (s *Server) dropUnreturned(ctx context.Context, rows []jetstream.Row, d *deaths, tip int64) ([]jetstream.Row, error) {
	synced := map[entryPart][]*jetstream.Row{}
	d.RLock()
	for i := range rows {
		r := &rows[i]
		if seqs := d.Entry(r.DID); seqs.After > tip && r.HasRecord() {
			part := entryPart{d.history, seqs, string(r.DID), string(r.Collection)}
			synced[part] = append(synced[part], r)
		}
	}
	d.RUnlock()
	for part, doubtful := range synced {
		returned, err := s.returned(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, r := range doubtful {
			if _, found := slices.BinarySearch(returned, maphash.Bytes(s.seed, r.Rkey)); !found {
				r.Seq = 0
			}
		}
	}
	return slices.DeleteFunc(rows, func(r jetstream.Row) bool { return r.Seq == 0 }), nil
}

// returned gives the hashes of the keys, sorted.
func (s *Server) returned(ctx context.Context, part entryPart) ([]uint64, error) {
	keys, cached := s.returns.Get(part)
	if cached {
		return keys, nil
	}
	selection := records.Selection{Collections: model.Patterns{part.collection}}
	if err := s.walk(ctx, part.seqs, selection.MayWant, func(r *jetstream.Row) {
		if string(r.DID) == part.did && string(r.Collection) == part.collection && r.HasRecord() {
			keys = append(keys, maphash.Bytes(s.seed, r.Rkey))
		}
	}); err != nil {
		return nil, err
	}
	slices.Sort(keys)
	s.returns.Add(part, keys)
	return keys, nil
}
