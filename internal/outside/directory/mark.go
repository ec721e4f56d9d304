package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/work"
)

// ErrUnmarked means that the feed answers, and lacks an operation.
var ErrUnmarked = errors.New("the directory lacks the operation")

func (e entry) mark() model.FeedMark {
	return model.FeedMark{Seq: e.seq, Millis: e.millis, DID: e.DID, CID: e.cid}
}

// Mark names the operation at a feedReader's cursor.
func (c *Client) Mark(ctx context.Context, text string) (model.FeedMark, error) {
	saved := decodeCursor(text)
	x := c.exporterOf(saved)
	if x == nil || saved.Millis == 0 {
		return model.FeedMark{}, errors.New("the relay has yet to read a dated operation of this directory")
	}
	// It is one request, and the whole burst can take minutes to come back.
	if err := x.awaitTurnAt(ctx, lowShare*x.burst()+1); err != nil {
		return model.FeedMark{}, err
	}
	page, err := x.page(ctx, work.Upkeep, saved.plus(-1), pageSize)
	if i := slices.IndexFunc(page, func(e entry) bool { return e.millis == saved.Millis && (saved.byTime() || e.seq == saved.Seq) }); i >= 0 {
		return page[i].mark(), nil
	} else if err != nil {
		return model.FeedMark{}, err
	}
	return model.FeedMark{}, fmt.Errorf("%w that it last showed", ErrUnmarked)
}

// Locate returns a cursor for Import that leaves out nothing after a mark, which may be from another server of the same directory.
// Another directory, a fork, or one that has gone back since gives ErrUnmarked.
func (c *Client) Locate(ctx context.Context, mark model.FeedMark) (text string, err error) {
	for _, x := range c.exporters {
		var after position
		if after, err = x.locate(ctx, mark); err == nil {
			return importCursor{cursor{Directory: x.id, position: after}, true}.encode(), nil
		} else if errors.Is(err, ErrUnmarked) { // a stand-in that has it may only have missed a loss
			break
		}
	}
	return "", err
}

// locate goes back in time unless the seqs agree, since the operations around the mark may then be in another order.
func (x *exporter) locate(ctx context.Context, mark model.FeedMark) (position, error) {
	read := x.spareReader(ctx)
	isMarked := func(e entry) bool { return e.millis == mark.Millis && e.DID == mark.DID && e.cid == mark.CID }
	if mark.Seq > 0 {
		// A feed without seqs refuses this, and the search finds any other failure again.
		if page, _ := read(position{Seq: mark.Seq - 1}, 1); len(page) > 0 && page[0].mark() == mark {
			return page[0].position(), nil
		}
	}
	start, err := seek(position{}, mark.Millis-rewind.Milliseconds(), read)
	for after, more := start, true; err == nil && more && after.Millis <= mark.Millis+searchBeyond.Milliseconds(); {
		var page []entry
		if page, err = read(after, pageSize); slices.ContainsFunc(page, isMarked) {
			return start, nil
		}
		after, more = placeAfter(after, page)
	}
	if err != nil {
		return position{}, err
	}
	return position{}, fmt.Errorf("%w of %s on %.80s", ErrUnmarked, time.UnixMilli(mark.Millis).UTC().Format(time.RFC3339), mark.DID)
}

// searchBeyond allows for operations whose seqs and dates are not in one order.
const searchBeyond = time.Minute

func (x *exporter) spareReader(ctx context.Context) func(position, int) ([]entry, error) {
	return func(after position, count int) ([]entry, error) {
		if err := x.awaitSpareTurn(ctx); err != nil {
			return nil, err
		}
		return x.page(ctx, work.Upkeep, after, count)
	}
}
