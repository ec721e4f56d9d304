// Package trouble plays the scenario's misbehaviour. Each strike is a short script that owns its victim,
// so it knows the true verdict of every event that it sends.
package trouble

import (
	"context"
	"fmt"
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
}

var scripts = func() map[string]script {
	all := map[string]script{}
	for _, group := range []map[string]script{identityScripts, directoryScripts, chainScripts, habitScripts, hostScripts, volumeScripts} {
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
	Directory         *plc.Directory
	DirectoryTroubled func(time.Duration) bool
	Publish           func(context.Context, plc.Identity) error
	RequestCrawl      func(ctx context.Context, host string) error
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
		if JoinsLate(strike.Name()) && s.RequestCrawl != nil {
			group.Go(func() error { return s.offer(ctx, strike, start) })
		}
		if !s.owns(strike) {
			continue
		}
		group.Go(func() error {
			if err := SleepUntil(ctx, start.Add(strike.At-lead)); err != nil {
				return err
			}
			if err := SleepUntil(ctx, start); err != nil {
				return err
			}
			a := s.actor(ctx, strike, start)
			if strike.Target != layout.Directory {
				a.fault()
			}
			a.script.play(a)
			if a.err != nil {
				return fmt.Errorf("misbehaviour %s: %w", strike.Name(), a.err)
			}
			return nil
		})
	}
	return group.Wait()
}

// offer asks the relay to crawl a late host. It keeps asking for a while, as a host does whenever it writes.
func (s *Stage) offer(ctx context.Context, strike layout.Strike, start time.Time) error {
	const attempts = 30
	var err error
	for attempt := range attempts {
		if err := SleepUntil(ctx, start.Add(strike.At+beat+time.Duration(attempt)*time.Second)); err != nil {
			return err
		}
		// A relay that is offered as a host should be refused.
		if err = s.RequestCrawl(ctx, s.Store.Names[strike.Host]); err == nil || strike.Variant == "relay" {
			return nil
		}
	}
	return fmt.Errorf("offer the late host %s: %w", s.Store.Names[strike.Host], err)
}

// SleepUntil waits for a moment, or for the context to end.
func SleepUntil(ctx context.Context, moment time.Time) error {
	select {
	case <-time.After(time.Until(moment)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
