package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The ways in which a consumer can ask for compression.
const (
	Deflate = "deflate"
	Zstd    = "zstd"
)

// RedactionLead is how long before its redaction an account stops writing, so that the live consumers have all its events.
const RedactionLead = 5 * time.Second

// App is an application that keeps a copy of the records, from the second version of their feed.
type App struct {
	Name        string   `yaml:"name"`
	Collections []string `yaml:"collections"`
	Zstd        bool     `yaml:"zstd"`
	// Afterwards makes it replay the log once the run is over, and not follow it.
	Afterwards bool `yaml:"afterwards"`
	// Backfill makes it begin with the archive, as soon as that answers. It must then have every record, however old.
	Backfill bool `yaml:"backfill"`
	// Crowd is how many more connections take the same messages until the load ends. They keep no copy.
	Crowd int `yaml:"crowd"`
}

// Filtered reports whether the group asks for only some accounts, collections or subjects, other than by shard.
func (g ConsumerGroup) Filtered() bool { return g.DIDs > 0 || g.Subjects > 0 || len(g.Collections) > 0 }

// CanWitness reports whether the group sees every frame.
func (g ConsumerGroup) CanWitness() bool { return g.Live() && !g.Records && !g.Filtered() }

// CanWitnessRecords reports whether each of the group sees every message of the records feed.
func (g ConsumerGroup) CanWitnessRecords() bool {
	return g.Live() && g.Records && !g.Filtered() && g.Shards <= 1
}

// ReadsRecords reports whether any consumer takes the records feed.
func (r Run) ReadsRecords() bool {
	return slices.ContainsFunc(r.Consumers, func(g ConsumerGroup) bool { return g.Records })
}

func (s *Scenario) validateFeeds() error {
	var errs []error
	if !slices.ContainsFunc(s.Consumers, ConsumerGroup.CanWitness) {
		errs = append(errs, errors.New("consumers needs one live group on the whole feed with no filter, which the checker reads"))
	}
	if s.ReadsRecords() && !slices.ContainsFunc(s.Consumers, ConsumerGroup.CanWitnessRecords) {
		errs = append(errs, errors.New("consumers needs one live group on the records feed with no filter or shards, which the checker reads"))
	}
	for i, g := range s.Consumers {
		name := fmt.Sprintf("consumers[%d].", i)
		errs = append(errs, within(name+"dids", g.DIDs, 0, 10_000), within(name+"subjects", g.Subjects, 0, 10_000))
		if g.Compress != "" {
			errs = append(errs, oneOf(name+"compress", g.Compress, []string{Deflate, Zstd}))
		}
		if !g.Records && (g.Compress == Zstd || len(g.Collections) > 0 || g.Subjects > 0) {
			errs = append(errs, fmt.Errorf("%srecords must be true for zstd, collections or subjects", name))
		}
	}
	for i, at := range s.Redactions {
		errs = append(errs, within(fmt.Sprintf("redactions[%d]", i), at, RedactionLead, s.Load.Length()))
	}
	return errors.Join(errs...)
}
