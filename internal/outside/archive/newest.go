package archive

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// NewestHistory returns the latest that the archive records, or zero. After an error it may have any.
func (a *Archive) NewestHistory(ctx context.Context) (model.History, error) {
	seq, err := a.lastHistory(ctx)
	if errors.Is(err, bucket.ErrDenied) { // keys that may only get segments
		err = nil
	}
	return model.History{Seq: seq}, err
}
