package archive

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

const (
	// maxRulings holds those of about thirty million accounts.
	maxRulings = 1 << 30
	// rulingsTimeout stands in for the bucket's own, which goes by the size that is asked for.
	rulingsTimeout = 2 * time.Minute
)

// rulingsName begins with an underscore, so that sweeps remove its old versions. It has a folder of its own, which is quick to list.
func (a *Archive) rulingsName() string { return a.folder() + "_rulings/all" }

// ReadRulings returns that object, or nil if there is none.
func (a *Archive) ReadRulings(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rulingsTimeout)
	defer cancel()
	data, err := a.get(ctx, a.rulingsName(), maxRulings)
	if errors.Is(err, bucket.ErrNotFound) { // one answer proves nothing, and the caller may write over it
		if has, unlisted := a.Bucket.Has(ctx, a.rulingsName()); !has {
			return nil, errors.Join(unlisted, a.Answers(ctx))
		}
		return a.get(ctx, a.rulingsName(), maxRulings) // another store has just written it
	} else if errors.Is(err, bucket.ErrShort) {
		return nil, nil
	}
	return data, err
}

// WriteRulings replaces it.
func (a *Archive) WriteRulings(ctx context.Context, data []byte) error {
	return a.Bucket.Put(ctx, a.rulingsName(), data)
}
