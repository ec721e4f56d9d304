package worker

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const maxCrawls = 4096

// PartStatus is the state of one network part.
type PartStatus struct {
	// Fingerprint stands for the scenario that the part runs, and its place in the network.
	Fingerprint string
	Stats       record.Stats
	// Done says that the load has ended, and Failure why, if it ended badly.
	Done    bool
	Failure string
}

// Fingerprint stands for everything that a part and its coordinator must agree on.
func Fingerprint(s *scenario.Scenario, part, parts int) string {
	text, _ := json.Marshal([]any{s.Seed, s.Network, s.Load, s.Misbehaviour, s.Redactions, part, max(1, parts)}) // plain data always encodes
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Part is a network part that takes a coordinator's calls.
type Part struct {
	*network.Network
	stopLoad context.CancelFunc
	loading  sync.WaitGroup
	// crawls holds the hosts that the coordinator is to offer to the relay.
	crawls chan string

	mu     sync.Mutex
	ready  bool
	start  time.Time
	status PartStatus
}

// StartPart starts one part. It calls exit when the coordinator has finished with it.
func StartPart(ctx context.Context, s *scenario.Scenario, opts network.Options, exit func()) (*Part, error) {
	load, stopLoad := context.WithCancel(ctx)
	p := &Part{stopLoad: stopLoad, crawls: make(chan string, maxCrawls), status: PartStatus{Fingerprint: Fingerprint(s, opts.Part, len(opts.Parts))}}
	mux := newMux(exit)
	handle(mux, "status", whenReady(p, func(nothing) (PartStatus, error) {
		p.status.Stats = p.Stats()
		return p.status, nil
	}))
	handle(mux, "hosts", whenReady(p, func(nothing) ([]string, error) { return p.Hosts(), nil }))
	handle(mux, "begin", whenReady(p, func(start int64) (nothing, error) { return false, p.begin(load, time.UnixMicro(start)) }))
	handle(mux, "stop", func(nothing) (nothing, error) { stopLoad(); return false, nil })
	handle(mux, "crawls", func(nothing) ([]string, error) { return p.takeCrawls(), nil })
	opts.Control = mux
	if opts.Part == 0 {
		opts.RequestCrawl = p.wantCrawl
	}
	started, err := network.Start(ctx, s, opts)
	if err != nil {
		stopLoad()
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Network, p.ready = started, true
	return p, nil
}

func whenReady[Request, Answer any](p *Part, serve func(Request) (Answer, error)) func(Request) (Answer, error) {
	return func(request Request) (answer Answer, err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.ready {
			return answer, errors.New("the part is still writing its backlog")
		}
		return serve(request)
	}
}

func (p *Part) begin(ctx context.Context, start time.Time) error {
	if p.start.Equal(start) {
		return nil // the first answer was lost
	}
	if !p.start.IsZero() {
		return errors.New("the part has already run its load; start it again for another run")
	}
	p.start = start
	p.loading.Go(func() {
		err := p.Run(ctx, start)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.status.Done = true
		if err != nil && ctx.Err() == nil {
			p.status.Failure = err.Error()
		}
	})
	return nil
}

func (p *Part) wantCrawl(ctx context.Context, host string) error {
	select {
	case p.crawls <- host:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Part) takeCrawls() (hosts []string) {
	for len(hosts) < maxCrawls {
		select {
		case host := <-p.crawls:
			hosts = append(hosts, host)
		default:
			return hosts
		}
	}
	return hosts
}

// Close ends the load and the part.
func (p *Part) Close() error {
	p.stopLoad()
	p.loading.Wait()
	return p.Network.Close()
}

// PartClient reaches a network part.
type PartClient struct{ Client }

// Status fails until the part is ready.
func (c *PartClient) Status(ctx context.Context) (PartStatus, error) {
	return call[PartStatus](ctx, &c.Client, "status", nothing(false))
}

// Hosts returns the names of the hosts of all parts.
func (c *PartClient) Hosts(ctx context.Context) ([]string, error) {
	return call[[]string](ctx, &c.Client, "hosts", nothing(false))
}

// Crawls returns the hosts that have asked to be offered to the relay since the last call.
func (c *PartClient) Crawls(ctx context.Context) ([]string, error) {
	return call[[]string](ctx, &c.Client, "crawls", nothing(false))
}

// StopLoad ends the load early. The hosts go on serving.
func (c *PartClient) StopLoad(ctx context.Context) error { return c.tell(ctx, "stop", nothing(false)) }
