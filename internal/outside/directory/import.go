package directory

import (
	"context"
	"errors"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/system/work"
)

// parallelPages are fetched and parsed at once from a server that sets no limit.
const parallelPages = 8

// Import reads the whole feed, or what follows an earlier Import's cursor, with the requests that
// following it leaves spare. It returns nil at the feed's end. After an error, call it again.
func (c *Client) Import(ctx context.Context, text string, emit func(Update) error) (err error) {
	saved := decodeCursor(text)
	if i := slices.IndexFunc(c.exporters, func(x *exporter) bool { return x.id == saved.Directory }); i >= 0 {
		return c.exporters[i].importFrom(ctx, saved.position, emit)
	}
	for _, x := range c.exporters {
		if err = x.importFrom(ctx, position{}, emit); !isAbsent(err) {
			break
		}
	}
	return err
}

func (x *exporter) importFrom(ctx context.Context, after position, emit func(Update) error) error {
	var pager pager
	for parallel := 1; ; {
		pages, err := x.pages(ctx, after, parallel)
		if err != nil {
			return err
		}
		for _, page := range pages {
			next, more := pager.next(after, page)
			update := Update{Changes: changesOf(page)}
			if more {
				update.Cursor = cursor{Directory: x.id, position: next}.encode()
			}
			if err := emit(update); err != nil || !more {
				return err
			}
			after, parallel = next, 1
			if len(page) < pageSize {
				break // the pages after it may leave something out
			}
			if !next.byTime() && !x.limited() {
				parallel = parallelPages
			}
		}
	}
}

// pages makes n requests at once. A full page spans at least pageSize seqs, so full pages
// leave nothing out, though they may overlap.
func (x *exporter) pages(ctx context.Context, after position, n int) ([][]entry, error) {
	pages, errs := make([][]entry, n), make([]error, n)
	var requests sync.WaitGroup
	for i := range n {
		requests.Go(func() {
			errs[i] = x.awaitSpareTurn(ctx)
			if errs[i] == nil {
				pages[i], errs[i] = x.page(ctx, work.Upkeep, after.plus(int64(i*pageSize)), pageSize)
			}
		})
	}
	requests.Wait()
	return pages, errors.Join(errs...)
}
