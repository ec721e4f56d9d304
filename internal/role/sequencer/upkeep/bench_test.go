package upkeep

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkWindow measures the leader's work with the metadata of 2,000 to 250,000 segments.
func BenchmarkWindow(b *testing.B) {
	for _, events := range []model.Seq{2000 * segmentEvents, 63_000 * segmentEvents, 250_000 * segmentEvents} {
		for _, archived := range []bool{false, true} {
			b.Run(fmt.Sprintf("segments=%d/archived=%t", events/segmentEvents, archived), func(b *testing.B) {
				w := &window{tb: b, dir: b.TempDir()}
				w.open()
				w.fill(events, archived)
				require.NoError(b, w.Close())
				w.Machine = nil
				before := heapBytes()
				report(b, "ms/start", time.Millisecond, 1, w.open)
				defer w.Close()
				b.ReportMetric((heapBytes()-before)/1e6, "MB")
				measure(b, w, events)
			})
		}
	}
}

func report(b *testing.B, metric string, unit time.Duration, repeats int, do func()) {
	start := time.Now()
	for range repeats {
		do()
	}
	b.ReportMetric(float64(time.Since(start))/float64(unit)/float64(repeats), metric)
}

func measure(b *testing.B, w *window, events model.Seq) {
	report(b, "µs/cursor", time.Microsecond, 10_000, func() { w.Segments(rand.Int64N(events), 1) })
	report(b, "µs/trim", time.Microsecond, 100, func() {
		w.apply(state.Command{Tick: &state.Tick{Trim: w.Summary().Bounds.Trimmed + segmentEvents}})
	})
	view := &model.View{SyncCopies: 2, Nodes: append(slices.Clone(w.Summary().View.Nodes), model.Node{ID: 4, Roles: model.Store})}
	view.Nodes[0].Down = true
	l := &Leader{
		State: w.Machine, Vitals: noVitals, Now: time.Now, Commit: func(*state.Command) (*state.Result, error) { return new(state.Result), nil },
		Stores: func() plan.Stores { return plan.Stores{View: view, Lost: map[model.NodeID]bool{1: true}} },
	}
	report(b, "µs/status", time.Microsecond, 10, func() {
		l.Status()
		plan.CountCopies(view, w.Catalog().Kinds, 0)
	})
	report(b, "ms/lost-store-plan", time.Millisecond, 3, func() { require.NoError(b, l.PlaceCopies()) })
	var archiving Archiving
	report(b, "µs/upload-choice", time.Microsecond, 100, func() {
		archiving.Next(w, &control.TaskRequest{Node: 1, Archive: archiveID}, false, time.Hour, time.Now())
	})
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	report(b, "ms/search-plan", time.Millisecond, 1, func() {
		erasure.Step(w, &archiving, new(Orphans), noVitals, 0)
		for _, search := erasure.Next(w, 1, time.Now()); len(search) > 0; _, search = erasure.Next(w, 1, time.Now()) {
			matches := map[model.ExtentID]bool{}
			for _, s := range search {
				matches[s.ID] = false
			}
			erasure.Searched(1, matches)
		}
	})
}
