package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
)

// redact has the scenario's accounts redacted, each at its time.
func (r *run) redact(ctx context.Context) error {
	for i, at := range r.Scenario.Redactions {
		if pace.Until(ctx, r.start.Add(at)) != nil {
			break
		}
		did, from := record.PLCDID(r.Scenario.Seed, layout.Redacted(r.Scenario, i)), time.Now()
		r.say("%5.1fs  redacting %s", from.Sub(r.start).Seconds(), did)
		if err := pace.Retry(ctx, reachLimit, func() error { return r.nodes[rand.IntN(len(r.nodes))].Redact(ctx, did) }); err != nil {
			return fmt.Errorf("redact %s: %w", did, err)
		}
		r.redactions[did] = consumer.Span{From: from.UnixMicro(), To: time.Now().UnixMicro()}
	}
	return nil
}
