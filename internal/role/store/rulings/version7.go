package rulings

import (
	"context"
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
