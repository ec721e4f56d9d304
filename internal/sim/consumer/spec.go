// Package consumer reads a relay's feed as cheaply as it can, and keeps a compact record of what came and when. It judges nothing.
package consumer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Spec describes one consumer.
type Spec struct {
	scenario.ConsumerGroup
	Shard frame.Shard
	// Edge picks the URL to try first, modulo their number.
	Edge int
	// Witness consumers keep every event's fields. Together they hold the history that all others are compared with.
	Witness bool
	// Events up to After are ignored, and the consumer ends at Until unless that is zero.
	After, Until int64
}

// Plan returns a spec for every consumer. The witnesses come first in the first live group, one for each shard.
func Plan(groups []scenario.ConsumerGroup) []Spec {
	var specs []Spec
	witnesses := slices.IndexFunc(groups, scenario.ConsumerGroup.Live)
	for g, group := range groups {
		count, shards := max(1, group.Count), max(1, group.Shards)
		for i := range count {
			spec := Spec{ConsumerGroup: group, Edge: len(specs), Witness: g == witnesses && i < shards}
			spec.Name = fmt.Sprintf("%s-%d", cmp.Or(group.Name, fmt.Sprint("group", g)), i)
			spec.Shard = frame.Shard{Index: i % shards, Of: shards}
			if group.Spread {
				spec.Behind = group.Behind * time.Duration(i+1) / time.Duration(count)
			}
			specs = append(specs, spec)
		}
	}
	return specs
}

// MustFinish reports whether the consumer reads fast enough to be expected at the head when the run ends.
func (s Spec) MustFinish() bool { return !s.NeverReads && s.ReadRate == 0 }
