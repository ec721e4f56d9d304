package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/worker"
)

// fanOut bounds the crawl requests that are under way at once.
const fanOut = 128

// crawl tells the relay of every host that is there from the start.
func (r *run) crawl(ctx context.Context) error {
	answers, err := ask(ctx, r, r.parts[:1], func(part *worker.PartClient) ([]string, error) { return part.Hosts(ctx) })
	if err != nil {
		return err
	}
	hosts := answers[0]
	r.say("asking the relay to crawl %d hosts", len(hosts))
	r.meter, r.offeredHosts = startMeter(ctx, r.nodes, r.meterInterval()), len(hosts)
	r.beforeCrawl, r.crawled = reading{cpu: r.meter.read(ctx)}, time.Now()
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(fanOut)
	for _, host := range hosts {
		requests.Go(func() error {
			if err := r.requestCrawl(ctx, host); err != nil {
				return fmt.Errorf("ask the relay to crawl %s: %w", host, err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// passOnCrawls sends the crawl requests that hosts make during the run, until ctx ends. Some are meant to be refused.
// If a good one fails, the checker finds that host's commits lost.
func (r *run) passOnCrawls(ctx context.Context) {
	var requests errgroup.Group
	requests.SetLimit(fanOut)
	for pace.Sleep(ctx, lookEvery) == nil {
		hosts, _ := r.parts[0].Crawls(ctx)
		for _, host := range hosts {
			requests.Go(func() error { return r.requestCrawl(ctx, host) })
		}
	}
}

// requestCrawl asks one node after another until one gives a definite answer.
func (r *run) requestCrawl(ctx context.Context, host string) error {
	var refusal error
	err := pace.Retry(ctx, reachLimit, func() error {
		err := r.nodes[rand.IntN(len(r.nodes))].RequestCrawl(ctx, host)
		status, answered := errors.AsType[*admin.StatusError](err)
		if !answered || status.Code >= http.StatusInternalServerError || status.Code == http.StatusTooManyRequests {
			return err
		}
		refusal = err
		if status.Code == http.StatusUnauthorized {
			refusal = fmt.Errorf("%w; set DRIFTWOOD_ADMIN_PASSWORD to the relay's", err)
		}
		return nil
	})
	return errors.Join(err, refusal)
}
