package directory

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

// scantGap is the time between a search's requests while following the feed leaves few to spare.
const scantGap = 5 * time.Second

// LastChange reads the feed again, for the last change that it still has of an account in the hour up to a moment. It is nil if there is none.
func (c *Client) LastChange(ctx context.Context, did string, moment time.Time) (last *Change, _ error) {
	x, followed := c.furthestFollowed()
	if x == nil {
		return nil, errors.New("the change feed has yet to be read")
	}
	read := func(after position, count int) ([]entry, error) {
		if !x.keeps(ampleShare) {
			wait.Sleep(ctx, scantGap)
		}
		if err := x.awaitTurn(ctx); err != nil {
			return nil, err
		}
		request, cancel := context.WithTimeout(ctx, pollTimeout.Most)
		defer cancel()
		return x.page(request, work.Upkeep, after, count)
	}
	after, err := seek(position{}, moment.Add(-rewind).UnixMilli(), read)
	for reached := after; err == nil && followed.minus(reached) > 0 && reached.Millis <= moment.Add(clockSlack).UnixMilli(); {
		var page []entry
		if page, err = read(after, pageSize); err != nil {
			break
		}
		for _, e := range page {
			reached = e.position()
			if e.DID == did && !e.nullified {
				last = &e.Change
			}
		}
		var further bool
		if after, further = placeAfter(after, page); !further {
			err = errTrailing
		}
	}
	return last, err
}

func (c *Client) furthestFollowed() (furthest *exporter, at position) {
	for _, x := range c.exporters {
		if followed := x.followed.Load(); followed != nil && (furthest == nil || followed.Millis > at.Millis) {
			furthest, at = x, *followed
		}
	}
	return furthest, at
}
