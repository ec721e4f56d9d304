package edge

import (
	"bufio"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
)

var benchForms = []struct{ name, target, offer string }{
	{"frames", "/?", ""},
	{"frames+deflate", "/?compress=deflate&", offerDeflate},
	{"records", "/subscribe?", ""},
	{"records+deflate", "/subscribe?", offerDeflate},
	{"records+deflate-each", "/subscribe?", offerNoContext},
	{"records+zstd", "/subscribe?compress=true&", ""},
}

// addSample sequences the recorded frames over and over. They are too long for a compressor to notice.
func (w *world) addSample(tb testing.TB, events int) {
	frames := atptest.SampleFrames(tb)
	payload := payloadOf(tb, frames...)
	for range events/len(frames) + 1 {
		w.log.sequence(payload, 0, len(frames))
	}
}

// BenchmarkReplayOfEachForm is one consumer under TLS, which reads real events from
// stores in memory and does not decode them.
func BenchmarkReplayOfEachForm(b *testing.B) {
	for _, form := range benchForms {
		b.Run(form.name, func(b *testing.B) {
			w := startWorld(b, withTLS)
			w.addSample(b, b.N)
			before, bytes := cpuTime(b), int64(0)
			b.ResetTimer()
			input := bufio.NewReaderSize(w.listen(b, form.target+"cursor=0", form.offer).input, 256<<10)
			for range b.N {
				header, err := ws.ReadHeader(input)
				if err == nil {
					_, err = input.Discard(int(header.Length))
				}
				if bytes += header.Length; err != nil {
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64(bytes)/float64(b.N), "B/event")
			b.ReportMetric(float64((cpuTime(b)-before).Nanoseconds())/float64(b.N), "CPU-ns/event")
		})
	}
}
