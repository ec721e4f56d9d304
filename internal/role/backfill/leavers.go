package backfill

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// forgetLeavers brings a listing up to a state's tip, so that it gives an account again that has left the collection and joins anew.
func (s *Server) forgetLeavers(ctx context.Context, l *listing, state *control.KeptList) error {
	suspects := map[string]bool{}
	if len(l.given) > 0 {
		isDeaths := func(p *records.Page) bool { return p.Topic == records.DeathsTopic }
		if err := s.walk(ctx, model.SeqRange{After: l.tip, Last: state.Through}, isDeaths, func(r *jetstream.Row) {
			if _, given := l.given[maphash.Bytes(s.seed, r.DID)]; given && (len(r.Collection) == 0 || string(r.Collection) == l.collection) {
				suspects[string(r.DID)] = true
			}
		}); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(suspects)), searchedRows) {
		deaths, err := s.deathsFor(ctx, state)
		if err != nil {
			return err
		}
		var left []uint64
		if err := deaths.search(ctx, func(search *records.DeathSearch) {
			sieve := records.Sieve{Keeping: &state.Keeping, Deaths: search}
			for _, did := range some {
				key := maphash.String(s.seed, did)
				if _, stayed := sieve.Stub(&jetstream.Row{Seq: l.given[key], Kind: jetstream.CreateRow, DID: []byte(did), Collection: []byte(l.collection)}); !stayed {
					left = append(left, key)
				}
			}
		}); err != nil {
			return err
		}
		for _, key := range left {
			delete(l.given, key)
		}
	}
	l.tip = max(l.tip, state.Through)
	return nil
}
