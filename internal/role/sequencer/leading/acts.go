package leading

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

type actKey struct{}

// WithAct makes Commit store an act together with the change that it names.
func WithAct(ctx context.Context, act *model.Act) context.Context {
	return context.WithValue(ctx, actKey{}, act)
}

// attachAct passes over a lookup that only prepares the change, which may yet fail.
func (t *Term) attachAct(ctx context.Context, c *state.Command) {
	act, _ := ctx.Value(actKey{}).(*model.Act)
	if act != nil && c.Identities == nil {
		c.Act = act
	}
}

// RecordAct answers control.RecordAct.
func (t *Term) RecordAct(ctx context.Context, act *model.Act) (*control.None, error) {
	known, err := t.State.HasAct(act.ActID)
	if !known && err == nil {
		_, err = t.Commit(WithAct(ctx, act), new(state.Command))
	}
	return new(control.None), err
}
