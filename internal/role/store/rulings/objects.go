package rulings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// fullObject is the size from which an object takes no more rulings, and is never merged.
const fullObject = 1 << 20

type object = archive.RulingsObject

var errNoListing = errors.New("no listing of the rulings")

// withListing gives use the objects of all branches, and again if a merge has taken one of them away.
func withListing(ctx context.Context, a *archive.Archive, use func([]object) error) error {
	var previous []object
	for {
		listed, err := a.ListRulings(ctx)
		if err != nil {
			return fmt.Errorf("%w: %w", errNoListing, err)
		}
		err = use(slices.Clone(listed))
		if !errors.Is(err, archive.ErrGone) || slices.Equal(listed, previous) {
			return err
		}
		previous = listed
	}
}

// contents are the sound rulings of an object.
type contents struct {
	rulings []model.Ruling
	damage  error
}

// readObject believes damage only if it is the same twice, and the bucket still shows its marker.
func readObject(ctx context.Context, a *archive.Archive, o object) (contents, error) {
	if isClosed(o) {
		return contents{}, nil
	}
	data, err := a.ReadRulings(ctx, o)
	if err != nil {
		return contents{}, err
	}
	if o.IsMutable() && bytes.Equal(data, closed) { // since the listing, so its rulings are in objects which that may lack
		return contents{}, archive.ErrGone
	}
	decoded, _, err := decode(data)
	rulings := decoded[0]
	if o.Matches(data) && !errors.Is(err, errDamaged) {
		return contents{rulings: rulings}, err
	}
	damage := fmt.Errorf("%s: %w", a.RulingsAddress(o), errDamaged)
	again, err := a.ReadRulings(ctx, o)
	if err != nil {
		return contents{}, err
	}
	if !bytes.Equal(data, again) {
		return contents{}, damage
	}
	return contents{rulings, damage}, a.Answers(ctx)
}

func readObjects(ctx context.Context, a *archive.Archive, objects []object) ([]contents, error) {
	found := make([]contents, len(objects))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(bucket.Parallel)
	for i, o := range objects {
		reads.Go(func() (err error) {
			found[i], err = readObject(ctx, a, o)
			return err
		})
	}
	return found, reads.Wait()
}

// writeObject takes the first of some sorted rulings, until their bytes reach a size, and says how many.
func writeObject(ctx context.Context, a *archive.Archive, branch uint64, rulings []model.Ruling, size int) (_ object, taken int, _ error) {
	data := slices.Clone(header)
	for ; taken < len(rulings) && len(data) < size; taken++ {
		data = appendRulings(data, rulings[taken:taken+1])
	}
	written, err := a.AddRulings(ctx, branch, rulings[:taken], data)
	return written, taken, err
}

// readPage returns the first rulings after a stamp that some branches have. It reads only the objects that can hold them,
// so a start takes no longer for the years before its state. A damaged object is an error, and the page has the rest.
func readPage(ctx context.Context, a *archive.Archive, after model.RulingStamp, branches ...uint64) (page []model.Ruling, _ error) {
	needless := func(o object) bool { return !slices.Contains(branches, o.Branch) || o.Last.Compare(after) <= 0 }
	err := withListing(ctx, a, func(objects []object) (damage error) {
		objects = slices.DeleteFunc(objects, needless)
		slices.SortFunc(objects, func(a, b object) int { return a.First.Compare(b.First) })
		page = nil
		for len(objects) > 0 && !endsBefore(page, objects[0].First) {
			some := objects[:fitting(objects, fullObject)]
			objects = objects[len(some):]
			found, err := readObjects(ctx, a, some)
			if err != nil {
				return err
			}
			for i, c := range found {
				page = joinPages(page, following(c.rulings, after))
				if !some[i].IsMutable() { // or every start would wait, since its name does not say how old it is
					damage = errors.Join(damage, c.damage)
				}
			}
		}
		return damage
	})
	return page, err
}

// endsBefore reports whether a page is full without any ruling from a stamp on.
func endsBefore(page []model.Ruling, stamp model.RulingStamp) bool {
	return model.FillsPage(page) && page[len(page)-1].Stamp.Compare(stamp) < 0
}

// fitting is how many of the first objects it takes to reach a size.
func fitting(objects []object, size int64) (count int) {
	for ; count < len(objects) && size > 0; count++ {
		size -= objects[count].Size
	}
	return count
}

// following returns those of some sorted rulings that come after a stamp.
func following(sorted []model.Ruling, after model.RulingStamp) []model.Ruling {
	first, found := slices.BinarySearchFunc(sorted, model.Ruling{Stamp: after}, byStamp)
	if found {
		first++
	}
	return sorted[first:]
}
