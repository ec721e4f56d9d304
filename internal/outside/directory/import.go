package directory

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/work"
)

// So many pages are fetched and parsed at once from a server that sets no limit.
const pagesPerCore, mostPages = 2, 32

// Import reads the whole feed, or what follows an earlier Import's cursor, with the requests that
// following it leaves spare. It returns nil at the feed's end, or at the follower's place. After an error, call it again.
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

// fetched is the answer to a request for a page.
type fetched struct {
	page []entry
	err  error
}

// importFrom asks ahead where it may. A full page spans at least pageSize seqs, so full pages that begin so far apart
// leave nothing out, though they may overlap.
func (x *exporter) importFrom(ctx context.Context, after position, emit func(Update) error) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan fetched
	for unasked, parallel := after, 1; ; {
		for ; len(ahead) < parallel; unasked = unasked.plus(pageSize) {
			from, answer := unasked, make(chan fetched, 1)
			ahead = append(ahead, answer)
			requests.Go(func() { answer <- x.sparePage(ctx, from) })
		}
		got := <-ahead[0]
		if ahead = ahead[1:]; got.err != nil {
			return got.err
		}
		next, more := placeAfter(after, got.page)
		if cut := cutBy(got.page); cut != nil && !more { // it has only what an earlier page had, and so shows no end
			return fmt.Errorf("read /export after %s: %w", after, cut)
		}
		if followed := x.followed.Load(); followed != nil && next.minus(*followed) >= 0 { // a busy feed has no empty page
			more = false
		}
		update := Update{Changes: importedChanges(got.page, time.Now())}
		if more {
			update.Cursor = cursor{Directory: x.id, position: next}.encode()
		}
		if err := emit(update); err != nil || !more {
			return err
		}
		if after = next; len(got.page) < pageSize || next.byTime() || x.limited() {
			ahead, unasked, parallel = nil, next, 1
		} else {
			unasked.Seq, parallel = max(unasked.Seq, next.Seq), min(pagesPerCore*runtime.GOMAXPROCS(0), mostPages)
		}
	}
}

func (x *exporter) sparePage(ctx context.Context, after position) (got fetched) {
	if got.err = x.awaitSpareTurn(ctx); got.err == nil {
		got.page, got.err = x.page(ctx, work.Upkeep, after, pageSize)
	}
	return got
}

// importedChanges marks the accounts whose audit log must be read at their first event, since an import keeps no dates:
// it shows them as having left their host and come back. Those are the ones with an overruled operation, or with one that a host's replay may reach behind.
func importedChanges(page []entry, now time.Time) (changes []Change) {
	for _, e := range page {
		switch away := (Change{DID: e.DID, Identity: model.Unusable}); {
		case e.nullified:
			changes = append(changes, away)
		case e.Amended > now.Add(-model.ReplayWindow).UnixMilli():
			changes = append(changes, e.Change, away, e.Change)
		default:
			changes = append(changes, e.Change)
		}
	}
	return changes
}
