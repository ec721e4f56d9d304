package backfill

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Salvage offers every record of an account that the files still have, dead or not, but none that is redacted. It takes its turn with Recall.
func (s *Server) Salvage(ctx context.Context, did string, offer func(record []byte)) error {
	state, err := s.list(ctx, model.SeqRange{})
	if err != nil {
		return err
	}
	if kept, importing := state.Patterns(); len(kept) == len(importing) && len(state.Former) == 0 {
		return nil
	}
	if state, err = s.caughtUp(ctx); err != nil {
		return err
	}
	if err := s.recalling.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.recalling.Release(1)
	kept, _ := state.Patterns()
	name := &records.Name{Epoch: state.Epoch, Tip: state.Through, Former: true, Dead: true}
	name.Selection = records.Selection{Collections: kept, Keys: []uint32{model.ShardKey(did)}, Paused: true}
	var found [][]byte
	return s.scan(ctx, name, model.SeqRange{Last: name.Tip}, func(r *jetstream.Row) bool {
		if string(r.DID) == did && len(r.Payload) > 0 {
			found = append(found, r.Payload)
		}
		return true
	}, func() {
		for _, record := range found {
			offer(record)
		}
		found = nil
	})
}
