package drive

import (
	"context"
	"errors"
	"sync"

	"driftwood.example/driftwood/internal/sim/stranger"
)

// startStrangers plays the scenario's strangers against the first edge, until stop is called.
func (r *run) startStrangers(ctx context.Context) (stop func()) {
	if len(r.Scenario.Strangers) > 0 && r.cluster == nil {
		r.abort(errors.New("the scenario has strangers, which need a relay that driftsim launches; pass --relay-bin"))
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var playing sync.WaitGroup
	for _, entry := range r.Scenario.Strangers {
		group := &stranger.Group{Stranger: entry, Head: r.delivered.Load}
		group.Relay.URL, group.Relay.Password = r.Edges[0], r.cluster.Password
		playing.Go(func() {
			if err := group.Run(ctx, r.start); err != nil {
				r.abort(err)
			}
			r.say("strangers: %v", group)
		})
	}
	return func() {
		cancel()
		playing.Wait()
	}
}
