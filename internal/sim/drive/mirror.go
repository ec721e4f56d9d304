package drive

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/pace"
)

const (
	// A relay is at rest once its nodes use less than restingCores each for restWindow. After restLimit the run goes on anyway.
	restingCores = 0.25
	restWindow   = 500 * time.Millisecond
	restLimit    = 30 * time.Second
)

// awaitImport waits for a relay that mirrors the directory to have read and stored it all, so that the import is in no figure.
// Health alone does not tell: a relay may be healthy before its import, and during it.
func (r *run) awaitImport(ctx context.Context) error {
	s := r.Scenario
	if s.Expect.DuringImport || !s.Expect.KnownIdentities && !slices.Contains(s.Relay.Flags, "--directory-mirror") {
		return nil
	}
	r.say("waiting for the relay to import the directory")
	began, described := time.Now(), func(l look) int64 { return l.sent.Described }
	if err := r.await(ctx, s.Expect.Settle, described, func(l look) bool { return described(l) >= int64(s.Network.Accounts) }); err != nil {
		return err
	}
	if err := r.awaitHealth(ctx); err != nil {
		return err
	}
	r.say("the import took %.0f s", time.Since(began).Seconds())
	for deadline := time.Now().Add(restLimit); time.Now().Before(deadline); {
		before := r.cpuSoFar(ctx)
		if err := pace.Sleep(ctx, restWindow); err != nil {
			return err
		}
		if r.cpuSoFar(ctx)-before < restingCores*restWindow.Seconds()*float64(len(r.nodes)) {
			break
		}
	}
	return nil
}

func (r *run) cpuSoFar(ctx context.Context) (seconds float64) {
	usages, _ := gather(r.nodes, func(node launch.Member) (admin.Usage, error) { return node.Measure(ctx) }) // a node with no metrics counts as idle
	for _, usage := range usages {
		seconds += usage.CPU
	}
	return seconds
}
