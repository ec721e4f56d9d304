package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// doubts answers control.AskDoubts.
func (in *Ingest) doubts(ctx context.Context, query *control.DoubtQuery) (*control.Doubts, error) {
	s := in.current.Load()
	if s == nil {
		return new(control.Doubts), nil
	}
	l, answer := s.loop, make(chan *control.Doubts, 1)
	wait.Send(ctx, l.actions, func(time.Time) {
		found := new(control.Doubts)
		l.core.EachDoubt(func(from *triage.Source, doubt model.Refusal) {
			if doubt.DID == query.DID || query.DID == "" && from.ID == query.Host && doubt.IsForeign() == query.Foreign {
				found.Add(control.Doubts{Accounts: 1, Newest: doubt, From: from.Reader().(*host).name})
			}
		})
		answer <- found
	})
	return wait.Receive(ctx, answer)
}
