package network_test

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
)

const fullSize = "network: {hosts: 2000, accounts: 15000000, replay_disk: 0}\n"

func liveHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLoad sends b.N commits on a schedule to readers that discard them. Use a count, as in -benchtime 1000000x.
func BenchmarkLoad(b *testing.B) {
	for _, rate := range []int{6000, 100_000, 200_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			n := start(b, fmt.Sprintf("%sload: {rate: %d, duration: %s}", fullSize, rate, time.Duration(b.N)*time.Second/time.Duration(rate)), network.Options{})
			var readers sync.WaitGroup
			for _, host := range n.Hosts() {
				s := subscribe(b, host, 0)
				require.NoError(b, s.SetDeadline(time.Time{}))
				readers.Go(func() { _, _ = io.Copy(io.Discard, s) })
			}
			before := liveHeap()
			b.ReportAllocs()
			b.ResetTimer()
			require.NoError(b, n.Run(b.Context(), time.Now()))
			b.StopTimer()
			stats := n.Stats()
			b.ReportMetric(float64(stats.Commits)/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(float64(stats.Bytes)/float64(stats.Commits), "B/frame")
			b.ReportMetric(stats.LagP99.Seconds()*1000, "lag-p99-ms")
			b.ReportMetric((liveHeap()-before)/(1<<20), "heap-MiB")
			require.NoError(b, n.Close())
			readers.Wait()
		})
	}
}

// BenchmarkBacklog makes b.N commits as fast as it can.
func BenchmarkBacklog(b *testing.B) {
	start(b, fmt.Sprintf("%sload: {backlog: %d}", fullSize, b.N), network.Options{})
}

// BenchmarkDirectoryExport reads pages of 1,000 first operations, one at a time.
func BenchmarkDirectoryExport(b *testing.B) {
	n := start(b, fullSize, network.Options{})
	for after := 0; b.Loop(); after += 1000 {
		_, _, err := get(fmt.Sprintf("%s/export?after=%d&count=1000", n.DirectoryURL(), after%15_000_000))
		require.NoError(b, err)
	}
}

// BenchmarkHugeExport fetches a repository of 2 GB.
func BenchmarkHugeExport(b *testing.B) {
	before, begin := liveHeap(), time.Now()
	n := start(b, `
network: {hosts: 1, accounts: 2, replay_memory: 16MiB}
load: {duration: 0s}
misbehaviour: [{kind: huge_repo, for: 1ms}]`, network.Options{})
	built := time.Since(begin)
	require.NoError(b, n.Run(b.Context(), time.Now()))
	for b.Loop() {
		response, err := http.Get("http://" + n.Hosts()[0] + syncPath + "getRepo?did=" + record.PLCDID(1, n.Ledger().Faults[0].Account))
		require.NoError(b, err)
		size, err := io.Copy(io.Discard, response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		b.SetBytes(size)
	}
	b.ReportMetric(built.Seconds(), "build-s")
	b.ReportMetric((liveHeap()-before)/(1<<20), "heap-MiB")
}
