package drive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/report"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// farAhead is added to the last seq to make a cursor from the future.
	farAhead = 1_000_000_000
	// probeLength is the number of seqs read from an old cursor.
	probeLength = 100
)

// replay reads the log again, and then tries a cursor from the future and an old one. It returns every reader's record.
func (r *run) replay(ctx context.Context, witnesses []*consumer.Record) (records []*consumer.Record, replays []report.Replay, err error) {
	last := lastSeqs(witnesses)(&frame.Filter{})
	first := last
	for _, witness := range witnesses {
		if len(witness.Events) > 0 {
			first = min(first, witness.First)
		}
	}
	edges, expect := r.survivingEdges(ctx), r.Scenario.Expect
	count := min(expect.Replays, len(edges))
	if last == 0 || count == 0 {
		return nil, nil, nil
	}
	if r.allExpired(witnesses) {
		r.say("not replaying the log, which has expired during the wait")
		return nil, nil, nil
	}
	read := func(name, edge string, cursor, after, until int64) *consumer.Record {
		return worker.Range{Name: name, Cursor: cursor, After: after, Until: until, Patience: expect.Settle}.Read(ctx, []string{edge})
	}
	cursor, mayBeTrimmed := first-1, time.Since(r.crawled) > r.Scenario.Relay.Retention/2
	if mayBeTrimmed {
		cursor = 0
	}
	if expect.ReplayReaders > 0 && !mayBeTrimmed {
		if records, err = r.replayInStretches(ctx, cursor, witnessedSeqs(witnesses)); err != nil {
			return nil, nil, err
		}
		replays = append(replays, describeReplay(fmt.Sprint(len(records), " readers"), records...))
	} else {
		r.say("replaying the log from %d edges", count)
		for i := range count {
			edge := edges[i*len(edges)/count]
			record := read(edge, edge, cursor, first-1, last)
			records, replays = append(records, record), append(replays, describeReplay(edge, record))
		}
	}
	if r.Scenario.ReadsRecords() {
		until := lastSeqs(witnesses)(&frame.Filter{Records: true, Collections: frame.MatchCollections(nil)})
		lines := worker.Range{Name: edges[0] + "/subscribe", Records: true, Cursor: cursor, After: first - 1, Until: until, Patience: expect.Settle}
		record := lines.Read(ctx, edges[:1])
		records, replays = append(records, record), append(replays, describeReplay(lines.Name, record))
	}
	return append(records,
		read("a cursor from the future", edges[0], last+farAhead, 0, 0),
		read("an old cursor", edges[0], first, 0, min(last, first+probeLength)),
	), replays, nil
}

// allExpired reports that even the last event is older than the retention, so that a replay would wait for it in vain.
func (r *run) allExpired(witnesses []*consumer.Record) bool {
	return !slices.ContainsFunc(witnesses, func(w *consumer.Record) bool {
		return time.Since(time.UnixMicro(w.LastMark.Time-w.Clock)) < r.Scenario.Relay.Retention
	})
}

// replayInStretches shares the log out among the consumers' machines, since one link would take minutes over it.
func (r *run) replayInStretches(ctx context.Context, after int64, seqs []int64) ([]*consumer.Record, error) {
	pools := slices.DeleteFunc(slices.Clone(r.consumers), func(pool *worker.ConsumersClient) bool { return r.isLost(pool) })
	pools = pools[:min(len(pools), r.Scenario.Expect.ReplayReaders)]
	r.say("replaying the log in %d stretches", len(pools))
	// Each bound is a seq that was issued, since the relay refuses a cursor inside a jump.
	seqs = append([]int64{after}, seqs...)
	bound := func(i int) int64 { return seqs[(len(seqs)-1)*i/len(pools)] }
	records, err := ask(ctx, r, pools, func(pool *worker.ConsumersClient) (*consumer.Record, error) {
		i := slices.Index(pools, pool)
		return pool.Read(ctx, worker.Range{
			Name: "the replay at " + pool.Address, Edge: i, Cursor: bound(i), After: bound(i), Until: bound(i + 1), Patience: r.Scenario.Expect.Settle,
		})
	})
	return slices.DeleteFunc(records, func(record *consumer.Record) bool { return record == nil }), err
}

func witnessedSeqs(witnesses []*consumer.Record) (seqs []int64) {
	for _, witness := range witnesses {
		for i := range witness.Events {
			seqs = append(seqs, witness.Events[i].Seq)
		}
	}
	slices.Sort(seqs)
	return seqs
}

// describeReplay sums up readers that began together.
func describeReplay(name string, readers ...*consumer.Record) report.Replay {
	var events, took, firstByte int64
	for _, c := range readers {
		events, took, firstByte = events+c.Frames, max(took, c.LastMark.Time-c.Dialled), max(firstByte, c.FirstAt-c.Dialled)
	}
	return report.Replay{
		Edge: name, Events: events, Rate: ratio(float64(events)*1e6, took), FirstByte: check.Latency(time.Duration(firstByte) * time.Microsecond),
	}
}

// survivingEdges leaves out the edges that are down, if a fault was cut short, or others run the relay and may have destroyed some machines.
func (r *run) survivingEdges(ctx context.Context) []string {
	if r.cluster != nil && !r.outOfRoom.Load() {
		return r.Edges
	}
	edges, _ := gather(r.Edges, func(edge string) (string, error) {
		if err := (admin.Node{URL: edge}).Health(ctx); err != nil {
			r.say("not serving: %v", err)
			return "", err
		}
		return edge, nil
	})
	edges = slices.DeleteFunc(edges, func(edge string) bool { return edge == "" })
	if len(edges) == 0 {
		return r.Edges
	}
	return edges
}
