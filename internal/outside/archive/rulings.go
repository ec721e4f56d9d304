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

// ErrSeemsAbsent is returned if the bucket denies having an object of rulings, and gives no listing to confirm that.
var ErrSeemsAbsent = errors.New("the object seems to be absent")

// RulingsObject names one that holds rulings.
type RulingsObject string

// SixthRulings is the only one that the sixth release reads and writes.
const SixthRulings RulingsObject = "all"

// RulingsOf names a branch's. Branch 0 is that of the relay which has the archive to itself.
func RulingsOf(branch uint64) RulingsObject { return RulingsObject(fmt.Sprintf("%016x", branch)) }

// rulingsName begins with an underscore, so that sweeps remove its old versions. It has a folder of its own, which is quick to list.
func (a *Archive) rulingsName(object RulingsObject) string {
	return a.folder() + "_rulings/" + string(object)
}

// ReadRulings returns that object, or nil if there is none.
func (a *Archive) ReadRulings(ctx context.Context, object RulingsObject) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rulingsTimeout)
	defer cancel()
	data, err := a.get(ctx, a.rulingsName(object), maxRulings)
	if errors.Is(err, bucket.ErrNotFound) { // one answer proves nothing, and the caller may write over it
		if has, unlisted := a.Bucket.Has(ctx, a.rulingsName(object)); unlisted != nil {
			return nil, errors.Join(ErrSeemsAbsent, unlisted, a.Answers(ctx))
		} else if !has {
			return nil, a.Answers(ctx)
		}
		return a.get(ctx, a.rulingsName(object), maxRulings) // another store has just written it
	} else if errors.Is(err, bucket.ErrShort) {
		return nil, nil
	}
	return data, err
}

// WriteRulings replaces it.
func (a *Archive) WriteRulings(ctx context.Context, object RulingsObject, data []byte) error {
	return a.Bucket.Put(ctx, a.rulingsName(object), data)
}
