package drive

import (
	"context"
	"errors"
	"sync"

	"driftwood.example/driftwood/internal/sim/stranger"
)

// gatherStrangers readies the scenario's strangers for the first edge.
func (r *run) gatherStrangers(ctx context.Context) (groups []*stranger.Group, err error) {
	if len(r.Scenario.Strangers) > 0 && r.cluster == nil {
		return nil, errors.New("the scenario has strangers, which need a relay that driftsim launches; pass --relay-bin")
	}
	for _, entry := range r.Scenario.Strangers {
		group := &stranger.Group{Stranger: entry, Head: r.delivered.Load}
		group.Relay.URL, group.Relay.Password = r.Edges[0], r.cluster.Password
		if err := group.Listen(ctx); err != nil {
			return nil, err
		}
		groups = append(groups, group)
	}
	return groups, nil
}

// startStrangers plays them until stop is called.
func (r *run) startStrangers(ctx context.Context, groups []*stranger.Group) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var playing sync.WaitGroup
	for _, group := range groups {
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
