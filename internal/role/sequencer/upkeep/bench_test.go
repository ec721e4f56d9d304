package upkeep

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const segmentEvents, archiveID = 15_000, 1

var storeIDs = []model.NodeID{1, 2, 3}

type window struct {
	*state.Machine
	b   *testing.B
	dir string
}

func (w *window) open() {
	var err error
	w.Machine, err = state.Open(vfs.Default, w.dir, slog.New(slog.DiscardHandler))
	require.NoError(w.b, err)
}

func (w *window) apply(c state.Command) state.Result {
	require.NoError(w.b, w.Apply([]consensus.Entry{{Index: w.Applied() + 1, Data: c.Encode(), Local: &c}}))
	require.NoError(w.b, c.Result.Err)
	return c.Result
}

// fill takes segments through their whole lives. Only their files are missing.
func (w *window) fill(events model.Seq, archived bool) {
	w.apply(state.Command{Upgrade: model.NewestVersion})
	for _, id := range storeIDs {
		w.apply(state.Command{SetNodes: []model.Node{{ID: id, Roles: model.Store}}})
	}
	w.apply(state.Command{FirstSeq: events + 1})
	w.apply(state.Command{Segment: &state.SegmentChange{Archive: archiveID}})
	for after := model.Seq(0); after < events; after += segmentEvents {
		s := w.apply(state.Command{Segment: &state.SegmentChange{Begin: &state.Draft{
			Segment: model.Segment{After: after, Last: after + segmentEvents}, Writer: storeIDs[0], Stores: storeIDs,
		}}}).Segment
		s.Size, s.Events = 2900*segmentEvents, segmentEvents
		w.apply(state.Command{Segment: &state.SegmentChange{Written: &s}})
		for _, id := range storeIDs[1:] {
			w.apply(state.Command{Copies: &control.StoreReport{Node: id, Whole: []model.ExtentID{s.ID}}})
		}
		if archived {
			w.apply(state.Command{Segment: &state.SegmentChange{Uploaded: &s, Archive: archiveID}})
		}
	}
	require.Equal(w.b, events, w.Summary().Bounds.Rewritten)
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkWindow measures the leader's work with the metadata of up to 72 hours at 6,000 events a second.
func BenchmarkWindow(b *testing.B) {
	for _, events := range []model.Seq{15e6, 1.5e9} {
		for _, archived := range []bool{false, true} {
			b.Run(fmt.Sprintf("events=%d/archived=%t", events, archived), func(b *testing.B) {
				w := &window{b: b, dir: b.TempDir()}
				w.open()
				w.fill(events, archived)
				require.NoError(b, w.Close())
				w.Machine = nil
				before := heapBytes()
				w.time("ms/start", time.Millisecond, 1, w.open)
				defer w.Close()
				b.ReportMetric((heapBytes()-before)/1e6, "MB")
				w.measure(events)
			})
		}
	}
}

func (w *window) time(metric string, unit time.Duration, repeats int, do func()) {
	start := time.Now()
	for range repeats {
		do()
	}
	w.b.ReportMetric(float64(time.Since(start))/float64(unit)/float64(repeats), metric)
}

func (w *window) measure(events model.Seq) {
	w.time("µs/cursor", time.Microsecond, 10_000, func() { w.Segments(rand.Int64N(events), 1) })
	w.time("µs/trim", time.Microsecond, 100, func() {
		w.apply(state.Command{Tick: &state.Tick{Trim: w.Summary().Bounds.Trimmed + segmentEvents}})
	})
	var archiving Archiving
	w.time("µs/upload-choice", time.Microsecond, 100, func() {
		archiving.Next(w, &control.TaskRequest{Node: 1, Archive: archiveID}, time.Hour, time.Now())
	})
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	w.time("ms/search-plan", time.Millisecond, 1, func() {
		erasure.Step(w, &archiving, 0)
		for _, search := erasure.Next(w, 1, time.Now()); len(search) > 0; _, search = erasure.Next(w, 1, time.Now()) {
			matches := map[model.ExtentID]bool{}
			for _, s := range search {
				matches[s.ID] = false
			}
			erasure.Searched(1, matches)
		}
	})
}
