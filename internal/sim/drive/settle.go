package drive

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// quiet is how long the feed must rest before it is thought to have ended. A late, needless #sync gets this long to show.
	quiet = time.Second
)

// fetchLedgers puts the merged truth of all parts into in.
func (r *run) fetchLedgers(ctx context.Context, in *check.Input) error {
	in.Ledger = nil // it may take gigabytes
	ledgers, err := ask(ctx, r, r.parts, func(part *worker.PartClient) (*record.Ledger, error) {
		return network.FetchLedger(ctx, part.Address, part.TLS)
	})
	if err != nil {
		return err
	}
	in.Ledger, in.HostClocks = &record.Ledger{}, map[uint32]int64{}
	for i, ledger := range ledgers {
		if ledger == nil { // the part is lost
			continue
		}
		for _, host := range ledger.Hosts {
			in.HostClocks[host.Index] = r.parts[i].Clock
		}
		in.Ledger.Merge(ledger)
	}
	return nil
}

// settle waits for the whole feed, and then for the applications.
func (r *run) settle(ctx context.Context, in *check.Input) error {
	if err := r.awaitFeed(ctx, in); err != nil {
		return err
	}
	return r.judgeApps(ctx, *in)
}

// awaitFeed waits until the relay owes nothing or has stopped delivering, and leaves the witnesses' records in in.
func (r *run) awaitFeed(ctx context.Context, in *check.Input) error {
	if err := r.fetchLedgers(ctx, in); err != nil {
		return err
	}
	frames := func(l look) int64 { return l.frames }
	for {
		var seen int64
		if err := r.await(ctx, quiet, frames, func(l look) bool { seen = l.frames; return false }); err != nil {
			return err
		}
		in.Records = nil // they may take gigabytes
		records, err := ask(ctx, r, r.consumers, func(pool *worker.ConsumersClient) ([]*consumer.Record, error) { return pool.Witnesses(ctx) })
		if err != nil {
			return err
		}
		in.Records = slices.Concat(records...)
		in.Outages = r.outages(in.Records)
		owed := check.Owed(*in)
		if owed == 0 {
			return nil
		}
		r.say("waiting up to %v for %d events or heads", r.Scenario.Expect.Settle, owed)
		moved := false
		if err := r.await(ctx, r.Scenario.Expect.Settle, frames, func(l look) bool { moved = l.frames > seen; return moved }); err != nil || !moved {
			return err
		}
	}
}

// awaitConsumers waits until every consumer has connected, and each that reads has reached the last event that it wants.
func (r *run) awaitConsumers(ctx context.Context, witnesses []*consumer.Record) error {
	lasts, lastSeq := map[string]int64{}, lastSeqs(witnesses)
	var patience time.Duration
	for _, pool := range r.consumers {
		for _, spec := range pool.Specs {
			if r.endedBefore(spec) {
				continue
			}
			lasts[spec.Name] = lastSeq(spec.Filter())
			patience = max(patience, time.Until(r.start.Add(spec.Join+spec.Stall)))
		}
	}
	progress := func(l look) (bytes int64) {
		for i, status := range l.statuses {
			if l.specs[i].MustFinish() {
				bytes += status.Bytes
			}
		}
		return bytes
	}
	return r.await(ctx, patience+r.Scenario.Expect.Settle, progress, func(l look) bool {
		for i, status := range l.statuses {
			last, awaited := lasts[l.specs[i].Name]
			isReading := l.specs[i].MustFinish() && status.Ended == "" && status.Last < last
			if awaited && (status.Connections == 0 || isReading) {
				return false
			}
		}
		return true
	})
}

// endedBefore reports whether the load was ended early, before the consumer's time to join.
func (r *run) endedBefore(spec consumer.Spec) bool {
	return r.endedEarly() && r.start.Add(spec.Join).After(r.loadEnded)
}

// lastSeqs returns a function that finds the last event that a filter wants.
func lastSeqs(witnesses []*consumer.Record) func(*frame.Filter) int64 {
	var indexes []*frame.Index
	for _, witness := range witnesses {
		indexes = append(indexes, frame.NewIndex(witness.Events, (*frame.Event).Traits))
	}
	return func(filter *frame.Filter) (last int64) {
		for i, index := range indexes {
			if wanted := index.Wanted(filter); len(wanted) > 0 {
				last = max(last, witnesses[i].Events[wanted[len(wanted)-1]].Seq)
			}
		}
		return last
	}
}
