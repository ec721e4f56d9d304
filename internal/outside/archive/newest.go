package archive

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// NewestHistory is the one that the lease names, or zero. After an error the archive may have any.
func (a *Archive) NewestHistory(ctx context.Context) (model.History, error) {
	if _, err := a.readMarker(ctx); errors.Is(err, bucket.ErrNotFound) {
		return model.History{}, nil
	} else if err != nil { // the prefix may be another cluster's
		return model.History{}, err
	}
	lease, err := a.readLease(ctx)
	if errors.Is(err, bucket.ErrDenied) { // keys that may only get segments
		err = nil
	}
	return lease.History, err
}
