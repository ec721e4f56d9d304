package rulings

import (
	"context"
	"errors"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// readUnlisted is readPage for the objects of Version7, which need no listing. No note says how far those go.
func readUnlisted(ctx context.Context, a *archive.Archive, after model.RulingStamp, branch uint64) (page []model.Ruling, _ error) {
	for _, id := range slices.Compact([]uint64{0, branch}) {
		for _, o := range archive.MutableRulings(id) {
			found, err := readObject(ctx, a, o)
			absent := errors.Is(err, archive.ErrGone) || errors.Is(err, bucket.ErrDenied) // keys that may not list are not told which
			if err != nil && !absent {
				return nil, err
			}
			page = joinPages(page, following(found.rulings, after))
		}
	}
	return page, nil
}

// closed stands in those two objects once the cluster has left Version7. An earlier program that is put back on the
// archive then refuses to read its rulings, where it would miss the later ones in silence.
var closed = append([]byte(magic), formatVersion+1)

func isClosed(o object) bool { return o.IsMutable() && o.Size == int64(len(closed)) }

// closeObjects follows an exchange that has put the common branch's rulings in objects which cannot be written over.
func (k *Keeper) closeObjects(ctx context.Context, held holdings) error {
	if model.Count(slices.Collect(maps.Keys(held)), isClosed) == 2 {
		return nil
	}
	return k.Archive.CloseRulings(ctx, closed)
}
