package drive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// addKeys gives one to each consumer whose group asks for that.
func (r *run) addKeys(ctx context.Context, specs []consumer.Spec) error {
	if !slices.ContainsFunc(specs, func(spec consumer.Spec) bool { return spec.Keys }) {
		return nil
	}
	if err := r.nodes[0].SetAmplePlan(ctx); err != nil {
		return err
	}
	var requests errgroup.Group
	requests.SetLimit(200)
	for i := range specs {
		if spec := &specs[i]; spec.Keys {
			requests.Go(func() (err error) {
				spec.Key, err = r.nodes[0].AddAmpleKey(ctx, fmt.Sprint("consumer-", i))
				return err
			})
		}
	}
	return requests.Wait()
}
