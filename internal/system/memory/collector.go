package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// meanDelay, in seconds, is what collections should add to the mean event. It is small, since the few events
	// that meet one take it all, at each of several nodes (journal/healthy-tail.md).
	meanDelay = 100e-6
	// mostForGarbage is the heap beyond which the page cache has more use for the memory.
	mostForGarbage = 1792 * MiB
	// Room is given up slowly, since memory that went back to the kernel is dear to touch again.
	keptShare = 0.9
	// usualPercent is Go's own, by which the heap may double.
	usualPercent = 100
)

// collections is what the collector has done since the program began.
type collections struct {
	at        time.Time
	cycles    float64
	allocated float64 // bytes
	marking   float64 // seconds
	live      float64 // bytes, after the last
}

func readCollections() collections {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	markers := float64(runtime.GOMAXPROCS(0)) / 4 // work for all of a mark
	return collections{
		at: time.Now(), cycles: float64(samples[0].Value.Uint64()), allocated: float64(samples[1].Value.Uint64()),
		marking: samples[2].Value.Float64() / markers, live: float64(samples[3].Value.Uint64()),
	}
}

// spacing decides how much garbage may gather between collections.
type spacing struct {
	heap    int64 // the budget's
	last    collections
	garbage float64 // bytes
}

// next returns by how many percent the heap should grow, once there has been another collection.
// Only a node whose marks are long and frequent takes more than usual, and never over half of its heap.
func (s *spacing) next(now collections) (percent int, ok bool) {
	if now.cycles == s.last.cycles {
		return 0, false
	}
	rate := (now.allocated - s.last.allocated) / now.at.Sub(s.last.at).Seconds()
	mark := (now.marking - s.last.marking) / (now.cycles - s.last.cycles)
	gap := mark * mark / 2 / meanDelay // one event in gap/mark meets a mark, and waits for half of it
	s.last, s.garbage = now, min(max(rate*gap, s.garbage*keptShare), float64(min(s.heap/2, mostForGarbage))-now.live)
	return max(usualPercent, int(100*s.garbage/now.live)), true
}

// SpaceCollections lets garbage take spare memory, so that the collector seldom runs. It returns when ctx ends.
func SpaceCollections(ctx context.Context) {
	s := spacing{heap: Shares().Heap, last: readCollections()}
	for set := usualPercent; wait.Tick(ctx, time.Second); {
		if percent, ok := s.next(readCollections()); ok && percent != set { // each change stops the world for a moment
			set = percent
			debug.SetGCPercent(set)
		}
	}
}
