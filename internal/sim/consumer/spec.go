// Package consumer reads a relay's feed as cheaply as it can, and keeps a compact record of what came and when. It judges nothing.
package consumer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Spec describes one consumer.
type Spec struct {
	scenario.ConsumerGroup
	// Group is a name that only its group has.
	Group string
	Shard frame.Shard
	Key   string // its secret, if it has one
	// Edge picks the URL to try first, modulo their number.
	Edge int
	// Followers is how many of the URLs, the last, are followers'.
	Followers int
	// Witness consumers keep every event's fields. Together they hold the history that all others are compared with.
	Witness bool
	// RecordsWitness is the one consumer that parses and keeps every message of the records feed.
	RecordsWitness bool
	// Expected is about how many messages the run will bring.
	Expected int
	// Number is its place in its group. With the scenario's seeds and Accounts, that decides which DIDs it asks for.
	Number, Accounts int
	Seed, LoadSeed   uint64
	// Events up to After are ignored, and the consumer ends at Until unless that is zero.
	After, Until int64
}

// Plan returns a spec for every consumer. The witnesses come first in the first group that can be, one for each shard.
func Plan(s *scenario.Scenario) []Spec {
	var specs []Spec
	groups := s.Consumers
	witnesses := slices.IndexFunc(groups, scenario.ConsumerGroup.CanWitness)
	recordsWitness := slices.IndexFunc(groups, scenario.ConsumerGroup.CanWitnessRecords)
	for g, group := range groups {
		count, shards := max(1, group.Count), max(1, group.Shards)
		for i := range count {
			spec := Spec{ConsumerGroup: group, Edge: len(specs), Followers: len(s.Relay.Followers), Witness: g == witnesses && i < shards, Expected: s.Load.Commits() / shards}
			spec.RecordsWitness, spec.Number, spec.Accounts, spec.Seed, spec.LoadSeed = g == recordsWitness && i == 0, i, s.Network.Accounts, s.Seed, s.LoadSeed()
			spec.Group = cmp.Or(group.Name, fmt.Sprint("group", g))
			spec.Name = fmt.Sprintf("%s-%d", spec.Group, i)
			if slices.ContainsFunc(groups[:g], func(earlier scenario.ConsumerGroup) bool { return group.Name != "" && earlier.Name == group.Name }) {
				spec.Name += fmt.Sprint("-of-group", g)
				spec.Group += fmt.Sprint("-of-group", g)
			}
			spec.Shard = frame.Shard{Index: i % shards, Of: shards}
			if group.Spread {
				spec.Behind = group.Behind * time.Duration(i+1) / time.Duration(count)
			}
			specs = append(specs, spec)
		}
	}
	return specs
}

// MustFinish reports whether the consumer is expected to end at the head, or with an error. The run waits for it, however slowly it reads.
func (s Spec) MustFinish() bool { return !s.NeverReads }

// Weight is roughly what it takes of its machine's link, in thousandths of the whole feed.
func (s Spec) Weight() int {
	plain, compressed := 1000, 700
	if s.Records {
		plain, compressed = 120, 50
	}
	switch {
	case s.Filtered():
		return 1
	case s.Compress != "":
		return 1 + compressed/s.Shard.Of
	}
	return 1 + plain/s.Shard.Of
}

// WantedDIDs returns the DIDs that it asks for. The accounts are dealt out to a group from the busiest down.
func (s Spec) WantedDIDs() []string {
	dids := make([]string, s.DIDs)
	if s.UnknownDIDs {
		s.Seed++
	}
	for i := range dids {
		dids[i] = record.PLCDID(s.Seed, layout.Shuffle(s.LoadSeed, uint64(s.Number+i*max(1, s.Count)), s.Accounts))
	}
	return dids
}

// WantedSubjects returns the numbers of the well-known DIDs that it asks about, which are dealt out to a group in turn.
func (s Spec) WantedSubjects() []uint16 {
	subjects := make([]uint16, s.Subjects)
	for i := range subjects {
		subjects[i] = uint16(1 + (s.Number*s.Subjects+i)%record.Subjects)
	}
	return subjects
}

// Filter returns what it is owed.
func (s Spec) Filter() *frame.Filter {
	filter := &frame.Filter{Shard: s.Shard, Records: s.Records, Collections: frame.MatchCollections(s.Collections)}
	if s.DIDs > 0 {
		filter.DIDs = map[uint64]bool{}
	}
	for _, did := range s.WantedDIDs() {
		filter.DIDs[frame.HashDID([]byte(did))] = true
	}
	if s.Subjects > 0 {
		filter.Subjects = map[uint16]bool{}
	}
	for _, subject := range s.WantedSubjects() {
		filter.Subjects[subject] = true
	}
	return filter
}
