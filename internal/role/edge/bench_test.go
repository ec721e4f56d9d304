package edge

import (
	"bufio"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

// BenchmarkReplay is one consumer reading 5 KB events from stores in memory, so
// it measures the edge and the loopback alone.
func BenchmarkReplay(b *testing.B) {
	for name, transport := range map[string]func(*setup){"plain": func(*setup) {}, "tls": withTLS} {
		b.Run(name, func(b *testing.B) {
			const batch = 50
			e := startLone(b, transport)
			payload := e.log.payload(batch, 5000)
			for range b.N/batch + 1 {
				e.log.sequence(payload, 0, batch)
			}
			b.SetBytes(int64(len(payload) / batch))
			b.ReportAllocs()
			b.ResetTimer()
			input := bufio.NewReaderSize(e.connect(b, "cursor=0", 0).input, 256<<10)
			for range b.N {
				header, err := ws.ReadHeader(input)
				if err == nil {
					_, err = input.Discard(int(header.Length))
				}
				if err != nil {
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

// BenchmarkTree sends 50 events at a time to a consumer on each of 200 edges.
func BenchmarkTree(b *testing.B) {
	edges := startTree(b, 200, deadline)
	log := edges[0].log
	var consumers []*client
	for _, e := range edges {
		consumers = append(consumers, e.connect(b, "", 0))
	}
	orderReads := log.orderReads.Load()
	sequenced := 0
	for b.Loop() {
		sequenced += int(log.sequence(log.payload(50, 100), 0, 50).Location.Length)
		for _, c := range consumers {
			c.expectAll()
		}
	}
	b.ReportMetric(float64(log.payloadBytes.Load())/float64(sequenced), "copies-read")
	b.ReportMetric(float64(log.orderReads.Load()-orderReads)/float64(b.N), "order-reads/op")
}

// BenchmarkMend times an event that is sequenced just as a child's parent fails.
func BenchmarkMend(b *testing.B) {
	for _, name := range []string{"dies", "stops", "answers but never moves"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				edges := startTree(b, 5, deadline)
				parent, child := edges[0], edges[3]
				c := child.connect(b, "", 0)
				child.log.add(1, 5, 100)
				c.expectAll()
				b.StartTimer()
				parentFaults[name](parent)
				child.log.add(1, 5, 100)
				c.expectAll()
			}
		})
	}
}
