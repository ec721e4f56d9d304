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
