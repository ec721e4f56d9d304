package bucket

import (
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
)

// parallelRanges list a full window in a few round trips.
const parallelRanges = 32

var errNoRanges = errors.New("the ranges of a listing do not join")

// listing yields the entries whose names sort after one, or all for "". An error ends it.
type listing[T any] func(ctx context.Context, after string) iter.Seq2[T, error]

// inRanges returns a listing up to a name, or all of it for "". The splits are rising names, from which it is read side by side.
//
// What a listing leaves out counts as erased, or as lost, so a server is not trusted to begin where it is told: each range is
// read up to the first name of the next. If they do not join, or a name is out of order, the listing is read in one piece.
func inRanges[T any](ctx context.Context, list listing[T], name func(T) string, splits []string, end string) ([]T, error) {
	splits = slices.DeleteFunc(slices.Clone(splits), func(split string) bool { return end != "" && split >= end })
	ends := slices.Concat([]string{""}, splits, []string{end})
	ranges, next := make([][]T, len(splits)+1), make([]string, len(splits)+1)
	first := make([]string, len(ranges))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(parallelRanges)
	for i := range ranges {
		reads.Go(func() error {
			var previous string
			for entry, err := range list(reading, ends[i]) {
				if err != nil {
					return err
				}
				n := name(entry)
				if first[i] == "" {
					first[i] = n
				}
				if i > 0 && n <= ends[i] || len(splits) > 0 && n < previous {
					return errNoRanges
				} else if ends[i+1] != "" && n > ends[i+1] {
					next[i] = n
					break
				}
				ranges[i], previous = append(ranges[i], entry), n
			}
			return nil
		})
	}
	err := reads.Wait()
	if len(splits) > 0 && (err != nil || !slices.Equal(first[1:], next[:len(splits)])) {
		return inRanges(ctx, list, name, nil, end)
	} else if err != nil {
		return nil, err
	}
	return slices.Concat(ranges...), nil
}
