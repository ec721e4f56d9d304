package rulings

import (
	"context"
	"errors"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// replaceObjects keeps up the layout of Version7, to which a node can go back until the cluster has left it.
// Each object is written whole if it lacks a ruling. A ruling must be in the one where that program puts it, or that would drop it.
func (k *Keeper) replaceObjects(ctx context.Context, branch uint64, own, unwritten []model.Ruling) error {
	for _, sixth := range []bool{false, true} {
		belongs := func(r model.Ruling) bool { return sixth == (branch == 0 && !r.NeedsVersion7()) }
		if !slices.ContainsFunc(unwritten, belongs) {
			continue
		}
		part := slices.DeleteFunc(slices.Clone(own), func(r model.Ruling) bool { return !belongs(r) })
		if err := k.Archive.ReplaceRulings(ctx, branch, sixth, appendRulings(slices.Clone(header), part)); err != nil {
			return err
		}
	}
	return nil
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
	return errors.Join(k.Archive.ReplaceRulings(ctx, 0, false, closed), k.Archive.ReplaceRulings(ctx, 0, true, closed))
}
