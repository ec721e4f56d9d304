package edge

import (
	"bufio"
	"fmt"
	"io"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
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
				bytes += header.Length
				if err != nil {
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(testutil.ToFloat64(w.metrics.renders.WithLabelValues(form.name))/float64(b.N), "renderings/event")
			b.ReportMetric(float64(bytes)/float64(b.N), "B/event")
			b.ReportMetric(float64((cpuTime(b)-before).Nanoseconds())/float64(b.N), "CPU-ns/event")
		})
	}
}

// BenchmarkWantedDIDs has 1,000 consumers of 10,000 DIDs each, and sequences 30 events every 5 ms. Of
// those, 20 are wanted by one consumer each, as they would be among 15 million accounts.
func BenchmarkWantedDIDs(b *testing.B) {
	const consumers, step = 1000, 5 * time.Millisecond
	w := startWorld(b, func(s *setup) { s.CacheBytes = 1 << 30 })
	var frames [][]byte
	heap := heapInUse()
	for i := range consumers {
		account := atptest.NewAccount(fmt.Sprint("followed", i))
		frames = append(frames, account.Post().Frame(1))
		if i%2 == 0 {
			frames = append(frames, w.accounts[0].Post().Frame(1))
		}
		l := w.listen(b, "/subscribe?"+url.Values{"wantedDids": manyDIDs(filter.MaxDIDs, account.DID)}.Encode(), "")
		go func() { _, _ = io.Copy(io.Discard, l.input) }()
	}
	heap = heapInUse() - heap
	var payloads []model.Payload
	for batch := range slices.Chunk(frames, 30) {
		payloads = append(payloads, payloadOf(b, batch...))
	}
	before, due := cpuTime(b), time.Now()
	for i := 0; b.Loop(); i++ {
		due = due.Add(step)
		time.Sleep(time.Until(due))
		w.log.sequence(payloads[i%len(payloads)], 0, 30)
	}
	b.ReportMetric((cpuTime(b)-before).Seconds()/b.Elapsed().Seconds(), "cores")
	b.ReportMetric(testutil.ToFloat64(w.metrics.Events)/b.Elapsed().Seconds(), "matches/s")
	b.ReportMetric(float64(heap>>20), "MiB")
}
