package moderation

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// SetGrant answers control.SetGrant.
func (l *Leader) SetGrant(ctx context.Context, g *model.Grant) (*control.None, error) {
	_, err := l.Commit(ctx, &state.Command{Grant: g})
	return &control.None{}, err
}

// RevokeGrant answers control.RevokeGrant.
func (l *Leader) RevokeGrant(ctx context.Context, name *model.GrantName) (*control.None, error) {
	return l.SetGrant(ctx, &model.Grant{GrantName: *name, Revoked: true})
}
