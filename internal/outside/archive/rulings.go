package archive

import (
	"context"
	"errors"
	"fmt"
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
// Branch 0 is that of the relay which has the archive to itself.
func (a *Archive) rulingsName(branch uint64) string {
	if branch == 0 {
		return a.folder() + "_rulings/all"
	}
	return fmt.Sprintf("%s_rulings/%016x", a.folder(), branch)
}

// ReadRulings returns that object, or nil if there is none.
func (a *Archive) ReadRulings(ctx context.Context, branch uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rulingsTimeout)
	defer cancel()
	data, err := a.get(ctx, a.rulingsName(branch), maxRulings)
	if errors.Is(err, bucket.ErrNotFound) { // one answer proves nothing, and the caller may write over it
		if has, unlisted := a.Bucket.Has(ctx, a.rulingsName(branch)); !has {
			return nil, errors.Join(unlisted, a.Answers(ctx))
		}
		return a.get(ctx, a.rulingsName(branch), maxRulings) // another store has just written it
	} else if errors.Is(err, bucket.ErrShort) {
		return nil, nil
	}
	return data, err
}

// WriteRulings replaces it.
func (a *Archive) WriteRulings(ctx context.Context, branch uint64, data []byte) error {
	return a.Bucket.Put(ctx, a.rulingsName(branch), data)
}
