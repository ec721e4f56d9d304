package edge

import (
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	fanOutConsumers = 300
	fanOutURL       = "EDGE_FAN_OUT_URL"
)

// BenchmarkFanOut reports the edge's CPU time for 300 consumers of 5 KB events,
// which are sequenced every 5 ms. The consumers run in another process.
func BenchmarkFanOut(b *testing.B) {
	if url := os.Getenv(fanOutURL); url != "" {
		drain(b, url)
		return
	}
	for _, rate := range []int{200, 1000, 6000} {
		b.Run(fmt.Sprint("plain/", rate), func(b *testing.B) { fanOut(b, startLone(b), rate) })
	}
	b.Run("tls/1000", func(b *testing.B) { fanOut(b, startLone(b, withTLS), 1000) })
}

func fanOut(b *testing.B, e *testEdge, rate int) {
	const step = 5 * time.Millisecond
	readers := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkFanOut$", "-test.benchtime=1x")
	readers.Env = append(os.Environ(), fanOutURL+"="+e.server.URL)
	require.NoError(b, readers.Start())
	b.Cleanup(func() { _ = readers.Wait() }) // it is killed
	require.Eventually(b, func() bool { return len(e.Consumers()) == fanOutConsumers }, deadline, poll)

	count := rate / int(time.Second/step)
	payload, before, due := e.log.payload(count, 5000), cpuTime(b), time.Now()
	for b.Loop() {
		due = due.Add(step)
		time.Sleep(time.Until(due))
		e.log.sequence(payload, 0, count)
	}
	var sent float64
	require.Eventually(b, func() bool {
		sent = 0
		for _, c := range e.Consumers() {
			sent += float64(c.Bytes)
			if c.Cursor < e.log.head() {
				return false
			}
		}
		return true
	}, deadline, poll)
	b.ReportMetric((cpuTime(b)-before).Seconds()/(sent/1e9), "CPU-s/GB")
	b.ReportMetric(sent/1e9/b.Elapsed().Seconds(), "GB/s")
	b.ReportMetric(float64(time.Since(due).Milliseconds()), "ms-to-drain")
}

func drain(b *testing.B, url string) {
	e := &testEdge{server: &httptest.Server{URL: url}}
	var readers sync.WaitGroup
	for range fanOutConsumers {
		c := e.connect(b, "", 0)
		readers.Go(func() {
			for buffer := make([]byte, 128<<10); ; {
				if _, err := c.conn.Read(buffer); err != nil {
					return
				}
			}
		})
	}
	readers.Wait()
}

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
