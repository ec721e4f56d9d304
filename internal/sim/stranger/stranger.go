// Package stranger plays hosts and clients that are greedy, slow or broken. They
// listen on loopback addresses only, and are for a relay that the simulator has launched.
package stranger

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Group is the strangers of one entry in a scenario.
type Group struct {
	scenario.Stranger
	Relay admin.Node
	// Head returns the relay's newest seq.
	Head func() int64

	listeners          []*net.TCPListener
	connections, bytes atomic.Int64
}

// Run follows Listen. It plays the strangers, with time zero at start, until ctx ends. It fails if they never reached the relay.
func (g *Group) Run(ctx context.Context, start time.Time) error {
	if pace.Until(ctx, start.Add(g.At)) != nil {
		return nil //nolint:nilerr // the load was ended early
	}
	play := g.playHosts
	if clients[g.Kind] != nil {
		play = g.playClients
	}
	if err := play(ctx); err != nil {
		return fmt.Errorf("strangers %s: %w", g.Kind, err)
	}
	if g.connections.Load() == 0 {
		return fmt.Errorf("strangers %s: none had a connection with the relay", g.Kind)
	}
	return nil
}

// String tells what the strangers got done.
func (g *Group) String() string {
	return fmt.Sprintf("%d of %s had %d connections, and sent %d MB", g.Count, g.Kind, g.connections.Load(), g.bytes.Load()/1e6)
}

// each runs one goroutine for each stranger.
func (g *Group) each(ctx context.Context, play func(ctx context.Context, index int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for i := range g.Count {
		all.Go(func() error { return play(ctx, i) })
	}
	return all.Wait()
}
