package drive

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// quiet is how long the feed must rest before it is thought to have ended. A late, needless #sync gets this long to show.
	quiet = time.Second
	// farAhead is added to the last seq to make a cursor from the future.
	farAhead = 1_000_000_000
	// probeLength is the number of seqs read from an old cursor.
	probeLength = 100
)

// fetchLedgers puts the merged truth of all parts into in.
func (r *run) fetchLedgers(ctx context.Context, in *check.Input) error {
	ledgers, err := ask(ctx, r, r.parts, func(part *worker.PartClient) (*record.Ledger, error) { return network.FetchLedger(ctx, part.Address) })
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

// settle waits until the relay owes nothing or has stopped delivering, and leaves the witnesses' records in in.
func (r *run) settle(ctx context.Context, in *check.Input) error {
	if err := r.fetchLedgers(ctx, in); err != nil {
		return err
	}
	frames := func(l look) int64 { return l.frames }
	for {
		var seen int64
		if err := r.await(ctx, quiet, frames, func(l look) bool { seen = l.frames; return false }); err != nil {
			return err
		}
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

// awaitConsumers waits until every consumer that can has reached the last event of its shard.
func (r *run) awaitConsumers(ctx context.Context, witnesses []*consumer.Record) error {
	lasts := map[frame.Shard]int64{}
	var patience time.Duration
	for _, pool := range r.consumers {
		for _, spec := range pool.Specs {
			if _, known := lasts[spec.Shard]; !known {
				lasts[spec.Shard] = lastSeq(witnesses, spec.Shard)
			}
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
			if l.specs[i].MustFinish() && status.Ended == "" && status.Last < lasts[l.specs[i].Shard] {
				return false
			}
		}
		return true
	})
}

func lastSeq(witnesses []*consumer.Record, shard frame.Shard) (last int64) {
	for _, witness := range witnesses {
		for _, event := range slices.Backward(witness.Events) {
			if shard.Holds(event.DID) {
				last = max(last, event.Seq)
				break
			}
		}
	}
	return last
}

// replay reads the log again from some edges, one at a time, and then tries a cursor from the future and an old one.
func (r *run) replay(ctx context.Context, records []*consumer.Record) (replays, probes []*consumer.Record) {
	last := lastSeq(records, frame.Shard{})
	first := last
	for _, witness := range records {
		if len(witness.Events) > 0 {
			first = min(first, witness.First)
		}
	}
	edges := r.survivingEdges(ctx)
	count := min(r.Scenario.Expect.Replays, len(edges))
	if last == 0 || count == 0 {
		return nil, nil
	}
	cursor := first - 1
	if time.Since(r.crawled) > r.Scenario.Relay.Retention/2 {
		cursor = 0
	}
	r.say("replaying the log from %d edges", count)
	for i := range count {
		edge := edges[i*len(edges)/count]
		replays = append(replays, r.readRange(ctx, edge, edge, cursor, first-1, last))
	}
	return replays, []*consumer.Record{
		r.readRange(ctx, "a cursor from the future", edges[0], last+farAhead, 0, 0),
		r.readRange(ctx, "an old cursor", edges[0], first, 0, min(last, first+probeLength)),
	}
}

// survivingEdges leaves out the edges that are down, if others run the relay and may have destroyed some machines.
func (r *run) survivingEdges(ctx context.Context) []string {
	if r.cluster != nil {
		return r.Edges
	}
	edges, _ := gather(r.Edges, func(edge string) (string, error) {
		if err := (admin.Node{URL: edge}).Health(ctx); err != nil {
			r.say("not serving: %v", err)
			return "", err
		}
		return edge, nil
	})
	if edges = slices.DeleteFunc(edges, func(edge string) bool { return edge == "" }); len(edges) == 0 {
		return r.Edges
	}
	return edges
}

// readRange reads from one edge until the seq until, an error frame, or a long time with no progress.
func (r *run) readRange(ctx context.Context, name, edge string, cursor, after, until int64) *consumer.Record {
	spec := consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Name: name, Cursor: &cursor}, After: after, Until: until}
	c := consumer.New(spec, []string{edge})
	if cursor == until {
		return c.Record()
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for frames := int64(-1); frames < c.Status().Frames; {
			frames = c.Status().Frames
			_ = pace.Sleep(ctx, r.Scenario.Expect.Settle) // once the reader has ended, frames stands still
		}
		stop(errors.New("no progress"))
	}()
	c.Run(ctx, time.Now())
	return c.Record()
}
