package directory

import (
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	pageSize    = 1000
	pageTimeout = 30 * time.Second

	// The public directory allows 500 requests for /export in five minutes. These make at most 495.
	exportBurst = 45
	exportRate  = 1.5 // a second
	requestCost = 100 * time.Second / (100 * exportRate)

	// So many are left to a new leader in any case, and may follow the last cursor that is stored.
	failoverRequests, uncountedRequests = 3, 1
)

// exporter is a server of the change feed. All of a process's requests to it share its limit.
type exporter struct {
	client *Client
	url    secretURL
	id     uint32

	budget    *rate.Limiter
	pause     pause
	unlimited bool
	refused   atomic.Bool              // it has shown that it has a limit
	importing atomic.Int32             // requests that wait for a spare turn
	followed  atomic.Pointer[position] // how far a follower has read, as of its last round trip
}

func newExporter(c *Client, address string, unlimited bool) *exporter {
	return &exporter{client: c, url: secretURL(address), id: crc32.ChecksumIEEE([]byte(address)), budget: rate.NewLimiter(exportRate, exportBurst), unlimited: unlimited}
}

// limited reports whether requests must stay within the public directory's limit. Only the operator can say that there is none.
func (x *exporter) limited() bool { return !x.unlimited || x.refused.Load() }

// awaitTurn returns when a request is within the limit.
func (x *exporter) awaitTurn(ctx context.Context) error {
	if err := x.pause.admit(); err != nil || !x.limited() {
		return err
	}
	return x.budget.Wait(ctx)
}

// spares reports whether so many requests could be made at once.
func (x *exporter) spares(requests float64) bool {
	return !x.limited() || x.budget.Tokens() >= requests
}

// untilTurn is how long a request would have to wait.
func (x *exporter) untilTurn() time.Duration {
	if x.spares(1) {
		return 0
	}
	return time.Duration((1 - x.budget.Tokens()) * float64(requestCost))
}

// rested is as cursor.Rested.
func (x *exporter) rested() int64 {
	if !x.limited() {
		return 0
	}
	return time.Now().Add(time.Duration((exportBurst - x.budget.Tokens() + uncountedRequests) * float64(requestCost))).UnixMilli()
}

// inherit takes over what an earlier reader has spent of the burst, but for the few requests that a failover needs.
func (x *exporter) inherit(rested int64) {
	left := max(failoverRequests, exportBurst-float64(time.Until(time.UnixMilli(rested)))/float64(requestCost))
	if spent := int(math.Ceil(x.budget.Tokens() - left)); spent > 0 {
		x.budget.AllowN(time.Now(), spent)
	}
}

// awaitSpareTurn leaves nearly all of the burst alone, since the next leader may share our address and has a burst of its own.
func (x *exporter) awaitSpareTurn(ctx context.Context) error {
	x.importing.Add(1)
	defer x.importing.Add(-1)
	for !x.spares(exportBurst-2) && wait.Sleep(ctx, pollGap/4) {
	}
	return x.awaitTurn(ctx)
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
	return x.pageThrough(ctx, x.client.trusted, class, after, count)
}

func (x *exporter) pageThrough(ctx context.Context, via *outbound.Client, class work.Class, after position, count int) ([]entry, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	query := url.Values{"after": {after.String()}, "count": {strconv.Itoa(count)}}
	body, err := via.Download(ctx, string(x.url)+"/export?"+query.Encode())
	x.pause.record(err)
	if outbound.Refusal(err).Status == http.StatusTooManyRequests {
		x.refused.Store(true)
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

// seek finds the place after the last entry older than a time, in a number of
// requests that grows with the logarithm of the feed's length.
func seek(millis int64, read func(after position, count int) ([]entry, error)) (position, error) {
	var (
		found    position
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
