package worker

import (
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// wireSpec carries a spec's cursor beside it, because gob does not tell a pointer to zero from nil.
type wireSpec struct {
	consumer.Spec
	HasCursor bool
}

func (w wireSpec) spec() consumer.Spec {
	if w.HasCursor && w.Cursor == nil {
		w.Cursor = new(int64)
	}
	return w.Spec
}

// ServeConsumers runs the consumers that a coordinator asks for, against the edges at urls, until ctx ends or it is told to exit.
func ServeConsumers(ctx context.Context, listener net.Listener, urls []string) error {
	ctx, exit := context.WithCancel(ctx)
	defer exit()
	w := &consumers{}
	mux := newMux(exit)
	handle(mux, "open", func(specs []wireSpec) (nothing, error) { return false, w.open(ctx, specs, urls) })
	handle(mux, "begin", withPool(w, w.begin))
	handle(mux, "progress", withPool(w, func(p *consumer.Pool, _ nothing) consumer.Progress { return p.Progress() }))
	handle(mux, "witnesses", withPool(w, func(p *consumer.Pool, _ nothing) records { return p.Records(true) }))
	handle(mux, "finish", withPool(w, func(p *consumer.Pool, _ nothing) records { p.Close(); return p.Records(false) }))
	handle(mux, "read", func(r Range) (*consumer.Record, error) { return r.Read(ctx, urls), nil })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type consumers struct {
	mu   sync.Mutex
	pool *consumer.Pool
	// opened and begun let a coordinator repeat a call.
	opened []wireSpec
	begun  bool
}

func (w *consumers) open(ctx context.Context, wire []wireSpec, urls []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pool != nil && !w.begun && reflect.DeepEqual(wire, w.opened) {
		return nil
	}
	if w.pool != nil {
		return errors.New("these consumers have already been used; start them again for another run")
	}
	var specs []consumer.Spec
	for _, spec := range wire {
		specs = append(specs, spec.spec())
	}
	w.pool, w.opened = consumer.NewPool(ctx, specs, urls), wire
	return nil
}

func (w *consumers) begin(pool *consumer.Pool, start int64) nothing {
	if !w.begun {
		pool.Begin(time.UnixMicro(start))
	}
	w.begun = true
	return false
}

func withPool[Request, Answer any](w *consumers, serve func(*consumer.Pool, Request) Answer) func(Request) (Answer, error) {
	return func(request Request) (answer Answer, err error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.pool == nil {
			return answer, errors.New("no consumers are open")
		}
		return serve(w.pool, request), nil
	}
}

// ConsumersClient reaches a process of consumers.
type ConsumersClient struct {
	Client
	Specs []consumer.Spec
}

// Open creates the consumers in Specs, and connects the live ones.
func (c *ConsumersClient) Open(ctx context.Context) error {
	var wire []wireSpec
	for _, spec := range c.Specs {
		wire = append(wire, wireSpec{spec, spec.Cursor != nil})
	}
	return c.tell(ctx, "open", wire)
}

// Progress returns the consumers' state, in the order of Specs.
func (c *ConsumersClient) Progress(ctx context.Context) (consumer.Progress, error) {
	return call[consumer.Progress](ctx, &c.Client, "progress", nothing(false))
}

// Witnesses returns the witnesses' records so far.
func (c *ConsumersClient) Witnesses(ctx context.Context) ([]*consumer.Record, error) {
	return callWithin[records](ctx, bulkTimeout, &c.Client, "witnesses", nothing(false))
}

// Finish ends the consumers and returns their records, in the order of Specs.
func (c *ConsumersClient) Finish(ctx context.Context) ([]*consumer.Record, error) {
	all, err := callWithin[records](ctx, bulkTimeout, &c.Client, "finish", nothing(false))
	if err != nil {
		return nil, err
	}
	if len(all) != len(c.Specs) {
		return nil, errors.New(c.Address + " answered for other consumers than it was given")
	}
	for i, r := range all {
		r.Spec, r.Clock, r.Worker = c.Specs[i], c.Clock, c.Address
	}
	return all, nil
}
