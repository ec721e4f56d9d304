package check

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

// delivery is one event of the relay's feed.
type delivery struct {
	*frame.Event
	// arrived is when its witness received it.
	arrived int64
	// source is the host's event that it carries, and nil for the relay's own.
	source *record.Event
	// erased is set for a #sync that was redacted before its ops were read.
	erased bool
}

// history is the feed as the witnesses saw it, in seq order, beside the ledger.
type history struct {
	Input
	findings *Findings
	events   []delivery
	dids     map[uint64]string
	hosts    map[uint32]record.Host
	// lines is the records feed as its witness saw it, and linesPassed the seq of its last notice of progress.
	lines       []frame.Line
	linesPassed int64
	// redactions is keyed by frame.HashDID.
	redactions            map[uint64]consumer.Span
	eventIndex, lineIndex *frame.Index
	// progress serves the accounts that have a cutoff.
	progress func() *progress
	// lost holds the commits that are owed and were not delivered.
	lost   []*record.Event
	lostMu sync.Mutex
}

func newHistory(in Input, findings *Findings) *history {
	h := &history{Input: in, findings: findings, dids: map[uint64]string{}, hosts: map[uint32]record.Host{}}
	for _, host := range in.Ledger.Hosts {
		h.hosts[host.Index] = host
	}
	for _, r := range in.Records {
		if r.Spec.Witness {
			h.addWitness(r)
		}
		if r.Spec.RecordsWitness {
			h.lines, h.linesPassed = r.Lines, r.Passed
		}
	}
	h.redactions = map[uint64]consumer.Span{}
	for did, span := range in.Redactions {
		h.redactions[frame.HashDID([]byte(did))] = span
	}
	slices.SortFunc(h.events, func(a, b delivery) int { return cmp.Compare(a.Seq, b.Seq) })
	for i := 1; i < len(h.events); i++ {
		if h.events[i].Seq == h.events[i-1].Seq {
			findings.Add(SameBytes, "seq %d is in two shards", h.events[i].Seq)
		}
	}
	h.addOpsOfSyncs()
	h.eventIndex, h.lineIndex = frame.NewIndex(h.events, (*delivery).Traits), frame.NewIndex(h.lines, (*frame.Line).Traits)
	return h
}

func (h *history) addWitness(r *consumer.Record) {
	maps.Copy(h.dids, r.DIDs)
	h.events = slices.Grow(h.events, len(r.Events))
	next := 0
	for mark := range r.Arrivals {
		for ; next < len(r.Events) && r.Events[next].Seq <= mark.Seq; next++ {
			event := &r.Events[next]
			h.events = append(h.events, delivery{Event: event, arrived: mark.Time})
			if !r.Spec.Shard.Holds(event.DID) {
				h.findings.Add(SameBytes, "%s got seq %d, which belongs to another shard", r.Spec.Name, event.Seq)
			}
		}
	}
}

// indexAfter returns the position of the first event whose seq is above seq.
func (h *history) indexAfter(seq int64) int {
	return sort.Search(len(h.events), func(i int) bool { return h.events[i].Seq > seq })
}

// wantedAfter returns the positions of the events above seq that the filter wants.
func (h *history) wantedAfter(filter *frame.Filter, seq int64) []int32 {
	return from(h.eventIndex.Wanted(filter), h.indexAfter(seq))
}

func from(positions []int32, first int) []int32 {
	at, _ := slices.BinarySearch(positions, int32(first))
	return positions[at:]
}

// scheduled returns when an event was due, on the coordinator's clock.
func (h *history) scheduled(e *record.Event) int64 { return e.Scheduled - h.HostClocks[e.Host] }

func inParallel[T any](items []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { do(item); return nil })
	}
	_ = group.Wait() // no call fails
}
