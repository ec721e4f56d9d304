// Package trouble plays the scenario's misbehaviour. Each strike is a short script that owns its victim,
// so it knows the true verdict of every event that it sends.
package trouble

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/plc"
	"driftwood.example/driftwood/internal/sim/network/repo"
)

// script is one variant of a misbehaviour.
type script struct {
	target layout.Target
	// resync says that a relay may answer with a #sync of its own.
	resync bool
	// timed says that the victim's honest commits should be as prompt as anyone's.
	timed bool
	// prepare, if set, runs before any host is served.
	prepare func(*actor)
	play    func(*actor)
	// offer, if set, sends the strike's crawl requests. It runs in the part that can reach the relay, which may not be the host's.
	offer func(*actor)
}

var scripts = func() map[string]script {
	all := map[string]script{}
	for _, group := range []map[string]script{identityScripts, directoryScripts, webScripts, chainScripts, habitScripts, softwareScripts, hostScripts, volumeScripts, greedScripts, lagScripts} {
		maps.Copy(all, group)
	}
	return all
}()

// Target returns what the misbehaviour called "kind/variant" strikes.
func Target(name string) layout.Target { return scripts[name].target }

// JoinsLate reports whether a host with this misbehaviour is offered to the relay only when its strike comes.
func JoinsLate(name string) bool { return name == "host/join_late" || name == "host/relay" }

// Stage is the part in which strikes are played.
type Stage struct {
	Store *accounts.Store
	// Shape and Length are the load's.
	Shape  repo.Shape
	Length time.Duration
	// Directory is nil in all parts but the first.
	Directory                               *plc.Directory
	DirectoryTroubled, DirectoryUnreachable func(time.Duration) bool
	// MovesUnseen reports whether a correct relay may go on relaying an old host.
	MovesUnseen  func(time.Duration) bool
	Publish      func(context.Context, plc.Identity) error
	RequestCrawl func(ctx context.Context, host string) error
}

func (s *Stage) owns(strike layout.Strike) bool {
	if strike.Target == layout.Directory {
		return s.Directory != nil
	}
	return s.Store.Hosts[strike.Host] != nil
}

// Prepare sets up what must be in place before a relay connects.
func (s *Stage) Prepare() {
	for _, strike := range s.Store.Plan.Strikes {
		if prepare := scripts[strike.Name()].prepare; prepare != nil && s.owns(strike) {
			prepare(s.actor(context.Background(), strike, time.Time{}))
		}
	}
}

// Run plays this part's strikes, with time zero at start, and returns after the last.
func (s *Stage) Run(ctx context.Context, start time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, strike := range s.Store.Plan.Strikes {
		script := scripts[strike.Name()]
		if script.offer != nil && s.RequestCrawl != nil {
			group.Go(func() error { return s.actor(ctx, strike, start).perform(strike.At+beat, script.offer) })
		}
		if s.owns(strike) {
			group.Go(func() error { return s.actor(ctx, strike, start).perform(max(0, strike.At-lead), (*actor).strike) })
		}
	}
	return group.Wait()
}

// SleepUntil waits for a moment, or for the context to end.
func SleepUntil(ctx context.Context, moment time.Time) error {
	select {
	case <-time.After(time.Until(moment)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
