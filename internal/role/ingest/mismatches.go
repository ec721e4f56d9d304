package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// mismatches answers control.AskMismatches.
func (in *Ingest) mismatches(ctx context.Context, query *control.MismatchQuery) (*control.Mismatches, error) {
	s := in.current.Load()
	if s == nil {
		return new(control.Mismatches), nil
	}
	l, answer := s.loop, make(chan *control.Mismatches, 1)
	wait.Send(ctx, l.actions, func(time.Time) {
		found := new(control.Mismatches)
		l.core.EachMismatch(func(from *triage.Source, mismatch model.Refusal) {
			if mismatch.DID == query.DID || query.DID == "" && from.ID == query.Host && mismatch.IsForeign() == query.Foreign {
				found.Add(control.Mismatches{Accounts: 1, Newest: mismatch, From: from.Reader().(*host).name})
			}
		})
		answer <- found
	})
	return wait.Receive(ctx, answer)
}
