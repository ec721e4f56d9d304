package directory

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	pageSize     = 1000
	maxPageBytes = 16 << 20
	// leastPageLimit is the fewest entries at which any directory ends a page.
	leastPageLimit = 10
	// parallelPages are fetched and parsed at once while there is a backlog.
	parallelPages = 8
)

// place is a point in the feed: just after a seq or, in a directory that has no
// seqs, just after a time. The zero value is the start of either kind.
type place struct {
	Seq    int64 `json:"seq,omitempty"`
	Millis int64 `json:"time,omitempty"` // of the last entry, in both kinds
}

func (e entry) place() place { return place{Seq: e.seq, Millis: e.millis} }

func (p place) byTime() bool { return p.Seq == 0 && p.Millis != 0 }

// plus moves by seqs, or by milliseconds.
func (p place) plus(n int64) place {
	if p.byTime() {
		return place{Millis: p.Millis + n}
	}
	return place{Seq: p.Seq + n}
}

func (p place) String() string {
	if p.byTime() {
		return time.UnixMilli(p.Millis).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return strconv.FormatInt(p.Seq, 10)
}

// page reads up to count entries, though older directories ignore the count.
func (c *Client) page(ctx context.Context, after place, count int) ([]entry, error) {
	query := url.Values{"after": {after.String()}, "count": {strconv.Itoa(count)}}
	body, err := c.trusted.Get(ctx, c.url+"/export?"+query.Encode(), maxPageBytes)
	if after == (place{}) && outbound.Refusal(err).Status == http.StatusNotFound {
		c.noFeed.Do(func() {
			c.log.Warn("the directory has no change feed, so a move is seen only when a host shows it: check --plc-url", "url", c.url+"/export")
		})
		return nil, nil // a directory with no feed is like one whose feed stays empty
	}
	if err != nil {
		return nil, fmt.Errorf("read /export: %w", err)
	}
	var entries []entry
	for line := range bytes.Lines(bytes.TrimSpace(body)) {
		e, err := c.readEntry(line)
		if err != nil {
			return nil, fmt.Errorf("read /export after %s: %w", after, err)
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// pages reads on from a place with n requests at once, up to the first page that
// fails or is not full. A full page spans at least pageSize seqs, so the pages
// leave nothing out, though they may overlap.
func (c *Client) pages(ctx context.Context, after place, n int) ([][]entry, error) {
	pages, errs := make([][]entry, n), make([]error, n)
	var requests sync.WaitGroup
	for i := range n {
		requests.Go(func() { pages[i], errs[i] = c.page(ctx, after.plus(int64(i*pageSize)), pageSize) })
	}
	requests.Wait()
	for i, page := range pages {
		if errs[i] != nil {
			return pages[:i], errs[i]
		}
		if len(page) < pageSize {
			return pages[:i+1], nil
		}
	}
	return pages, nil
}

// seek finds the place after the last entry older than a time, in a number of
// requests that grows with the logarithm of the feed's length.
func (c *Client) seek(ctx context.Context, millis int64) (place, error) {
	var (
		found    place
		stride   int64 // 0 reads a page, and any other probes that far ahead
		overshot bool
	)
	for {
		count := 1
		if stride == 0 && found != (place{}) {
			count = pageSize
		}
		page, err := c.page(ctx, found.plus(stride), count)
		if err != nil {
			return place{}, err
		}
		before := found
		for i := 0; i < len(page) && page[i].millis < millis; i++ {
			found = page[i].place()
		}
		switch overshot = overshot || found == before; {
		case stride == 0 && (found == before || (count == pageSize && len(page) < leastPageLimit)):
			return found, nil
		case !overshot:
			stride = max(stride*8, pageSize)
		case stride > pageSize:
			stride /= 2
		default:
			stride = 0
		}
	}
}
