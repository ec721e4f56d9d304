package drive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// A call that has failed for sayWaitingAfter is shown, and one such is shown each sayWaitingEvery.
	sayWaitingAfter = 2 * time.Second
	sayWaitingEvery = 5 * time.Second
)

// gather calls get for all items at once, so that no slow one holds up another, and returns the results in order.
func gather[T, R any](items []T, get func(T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	var group errgroup.Group
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = get(item)
			return err
		})
	}
	return results, group.Wait()
}

func forEach[T any](items []T, do func(T) error) error {
	_, err := gather(items, withoutResult(do))
	return err
}

func withoutResult[T any](do func(T) error) func(T) (struct{}, error) {
	return func(item T) (struct{}, error) { return struct{}{}, do(item) }
}

// retry is pace.Retry, and shows what the run is waiting for.
func (r *run) retry(ctx context.Context, limit time.Duration, try func() error) error {
	began, counted := time.Now(), false
	err := pace.Retry(ctx, limit, func() error {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if !counted {
			counted, r.waiting = true, r.waiting+1
		}
		if time.Since(began) > sayWaitingAfter && time.Since(r.saidWaiting) > sayWaitingEvery {
			r.saidWaiting = time.Now()
			fmt.Fprintf(r.Progress, "waiting for %d, such as: %v\n", r.waiting, err)
		}
		return err
	})
	if counted {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting--
	}
	return err
}

// ask calls every worker, and bears with one that is out of reach for a while. A worker that is lost gives the zero result.
func ask[W fmt.Stringer, R any](ctx context.Context, r *run, workers []W, get func(W) (R, error)) ([]R, error) {
	return gather(workers, func(w W) (none R, _ error) {
		if r.isLost(w) {
			return none, nil
		}
		var result R
		var refusal error
		err := r.retry(ctx, reachLimit, func() (err error) {
			if result, err = get(w); errors.Is(err, worker.ErrRefused) {
				refusal, err = err, nil
			}
			return err
		})
		if err = errors.Join(err, refusal); err == nil || ctx.Err() != nil {
			return result, err
		}
		return none, r.lose(w.String(), err)
	})
}

func tell[W fmt.Stringer](ctx context.Context, r *run, workers []W, do func(W) error) error {
	_, err := ask(ctx, r, workers, withoutResult(do))
	return err
}

// lose goes on without a worker if the load has begun and the others' record can still be read. The run is then invalid, but has its figures.
func (r *run) lose(address string, cause error) error {
	err := fmt.Errorf("lost the worker at %s: %w", address, cause)
	hasWitness := slices.ContainsFunc(r.consumers, func(pool *worker.ConsumersClient) bool {
		return pool.Address == address && slices.ContainsFunc(pool.Specs, func(spec consumer.Spec) bool { return spec.Witness || spec.RecordsWitness })
	})
	if r.start.IsZero() || address == r.Parts[0] || hasWitness {
		return err
	}
	r.say("%v", err)
	r.findings.Add(check.InvalidRun, "%v", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lost[address] = true
	return nil
}

func (r *run) isLost(w fmt.Stringer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lost[w.String()]
}
