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

// searchedRows take about one turn on a core.
const searchedRows = 4096

// entryPart is what an entry has of one collection.
type entryPart struct {
	history         uint64
	seqs            model.SeqRange
	did, collection string
}

// dropDead also leaves out the records whose paths an entry after the tip has shown to be gone.
func (s *Server) dropDead(ctx context.Context, rows []jetstream.Row, d *deaths, sieve records.Sieve, name *records.Name) ([]jetstream.Row, error) {
	synced := map[entryPart][]*jetstream.Row{}
	for some := range slices.Chunk(rows, searchedRows) {
		if err := d.search(ctx, func(search *records.DeathSearch) {
			sieve.Deaths, search.Pauses = search, name.Pauses
			for i := range some {
				r := &some[i]
				if name.Joins {
					if _, stayed := sieve.Stub(r); stayed {
						continue
					}
				}
				if counts := sieve.Counts(r); !counts && name.Spare && sieve.Spares(r) {
					records.Spare(r, nil)
					continue
				} else if !counts {
					r.Seq = 0
					continue
				} else if name.Former && sieve.Hides(r) {
					records.Pause(r)
				}
				if seqs, ended := search.EndedEntry(r.DID, sieve.AsOf); ended && r.HasRecord() {
					part := entryPart{d.history, seqs, string(r.DID), string(r.Collection)}
					synced[part] = append(synced[part], r)
				}
			}
		}); err != nil {
			return nil, err
		}
	}
	for part, candidates := range synced {
		returned, err := s.returned(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, r := range candidates {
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
