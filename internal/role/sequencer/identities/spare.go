package identities

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
)

// SpareLookup answers control.SpareLookup. Only the leader looks accounts up, so its budget is the cluster's.
func (ids *Leader) SpareLookup(ctx context.Context, lookup *control.Spare) (*control.None, error) {
	if err := ids.Directory.AwaitSpareLookup(ctx); err != nil {
		return nil, err
	}
	if lookup.Own {
		ids.Directory.ChargeLookup()
	}
	return &control.None{}, nil
}
