package directory

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/outside/directory/room"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	pageSize    = 1000
	pageTimeout = 30 * time.Second
)

// exporter is a server of the change feed. All of a process's requests to it share its limit.
type exporter struct {
	client *Client
	url    secretURL
	id     uint32

	*limit
	pause     pause
	followed  atomic.Pointer[position] // how far a feedReader has read, as of its last round trip
	following atomic.Bool              // and no feedReader has gone on elsewhere since
	old       atomic.Pointer[room.Old] // the last page of the import, until the feedReader takes it
	streamed  atomic.Int64             // the last seq on the stream, or 0
}

func newExporter(c *Client, address string, config *Config) *exporter {
	return &exporter{client: c, url: secretURL(address), id: crc32.ChecksumIEEE([]byte(address)), limit: newLimit(config.ExportRate, config.Unlimited)}
}

func (x *exporter) probe(ctx context.Context) error {
	if err := x.awaitTurn(ctx); err != nil {
		return err
	}
	_, err := x.page(ctx, work.Live, position{}, 1)
	return err
}

// isAbsent reports, of a request for a feed's start, that the server has no feed.
func isAbsent(err error) bool {
	return slices.Contains([]int{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, outbound.Refusal(err).Status)
}

// page reads up to count entries, though older directories ignore the count. Await a turn first.
func (x *exporter) page(ctx context.Context, class work.Class, after position, count int) ([]entry, error) {
	asked := time.Now()
	page, err := x.pageThrough(ctx, x.client.trusted, class, after, count)
	if err == nil && class == work.Upkeep {
		x.noteOld(page, count, asked)
	}
	return page, err
}

func (x *exporter) pageThrough(ctx context.Context, via *outbound.Client, class work.Class, after position, count int) ([]entry, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	query := url.Values{"after": {after.String()}, "count": {strconv.Itoa(count)}}
	body, err := via.Download(ctx, string(x.url)+"/export?"+query.Encode())
	x.pause.record(err)
	if outbound.Refusal(err).Status == http.StatusTooManyRequests && x.refused() {
		x.client.log.Warn("the directory has refused a request for its rate, so the relay polls less often for a while: "+
			"if another relay has this address, give each a share with --plc-export-rate", "url", x.url, "per_second", x.most())
	}
	if err != nil {
		return nil, fmt.Errorf("read /export: %w", err)
	}
	defer body.Close()
	page, err := x.client.readPage(body, class)
	if err != nil {
		return nil, fmt.Errorf("read /export after %s: %w", after, err)
	}
	return page, nil
}

// pageOnAnyConnection asks again on a new connection if the answer is overdue, since those that are open
// may all have died with no sign. The first request goes on, in case the server is only slow, and only its failure counts.
func (x *exporter) pageOnAnyConnection(ctx context.Context, overdue time.Duration, after position, count int) ([]entry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		page []entry
		err  error
	}
	answers := make(chan answer, 2)
	go func() {
		page, err := x.page(ctx, work.Live, after, count)
		answers <- answer{page, err}
	}()
	again := time.AfterFunc(overdue, func() {
		if x.awaitTurn(ctx) != nil {
			return
		}
		defer x.client.unpooled.CloseIdle()
		if page, err := x.pageThrough(ctx, x.client.unpooled, work.Live, after, count); err == nil {
			x.client.trusted.CloseIdle()
			answers <- answer{page, nil}
		}
	})
	defer again.Stop()
	first := <-answers
	return first.page, first.err
}

// seek finds the place after the last entry older than a time, from one that is no later, in a number of
// requests that grows with the logarithm of the distance.
func seek(found position, millis int64, read func(after position, count int) ([]entry, error)) (position, error) {
	var (
		stride   int64 // 0 reads a page, and any other probes that far ahead
		overshot bool
	)
	for {
		count := 1
		if stride == 0 && found != (position{}) {
			count = pageSize
		}
		page, err := readDated(found.plus(stride), count, read)
		if err != nil {
			return position{}, err
		}
		before := found
		for i := 0; i < len(page) && page[i].millis < millis; i++ {
			found = page[i].position()
		}
		overshot = overshot || found == before
		switch {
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

// readDated passes over the entries whose time is unreadable, since they could lie on either side of it.
func readDated(after position, count int, read func(after position, count int) ([]entry, error)) ([]entry, error) {
	for {
		page, err := read(after, count)
		if len(page) == 0 {
			return nil, err
		}
		after, count = page[len(page)-1].position(), pageSize
		if page = slices.DeleteFunc(page, func(e entry) bool { return e.millis == 0 }); len(page) > 0 {
			return page, nil
		}
	}
}
