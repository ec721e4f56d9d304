package edge

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/stream"
	"driftwood.example/driftwood/test/atptest"
)

const (
	crowdSize, crowdAddress = 10_000, "EDGE_CROWD_ADDRESS"
	// These make 6,000 commits a second.
	crowdBeat, crowdBlock = 20 * time.Millisecond, 120
	crowdAccounts         = 100 * crowdBlock
)

// crowdQuery is the filter of one member. Of a narrow crowd, a quarter each want a quiet account,
// 100 accounts with a commit in 2 s, a collection with 0.7% of the ops, and one with none. Follows are 1,000 accounts.
func crowdQuery(kind string, i int) string {
	switch {
	case kind == "compressed":
		return "compress=true&" + crowdQuery("narrow", i)
	case kind == "follows":
		return "wantedDids=" + strings.Join(manyDIDs(1000, fmt.Sprintf("did:web:%d.test", i)), "&wantedDids=")
	case kind == "idle" || i%4 == 0:
		return "wantedDids=" + manyDIDs(1)[0]
	}
	return []string{
		1: "wantedDids=" + strings.Join(manyDIDs(100, fmt.Sprintf("did:web:%d.test", i)), "&wantedDids="),
		2: "wantedCollections=test.graph.block", 3: "wantedCollections=test.never.seen",
	}[i%4]
}

// crowdBench is an edge under TLS whose log grows at 6,000 commits a second.
type crowdBench struct {
	*world
	worst atomic.Int64 // the delay of one consumer of all records
}

func startCrowdBench(b *testing.B) *crowdBench {
	w := &crowdBench{world: startWorld(b, withTLS, func(s *setup) { s.MaxConsumers = 2 * crowdSize })}
	var frames [][]byte
	for i := range crowdAccounts {
		a, path := atptest.NewAccount(fmt.Sprint(i)), "test.feed.like/1"
		if a.DID = fmt.Sprintf("did:web:%d.test", i); w.random.IntN(1000) < 7 {
			path = "test.graph.block/1"
		}
		if frames = append(frames, a.Commit(atptest.Write{Path: path, Record: atptest.Record("at://" + a.DID + strings.Repeat("/a", 150))}).Frame(1)); i%500 == 0 {
			frames[i] = a.IdentityFrame(1, "name.test")
		}
	}
	var payloads []model.Payload
	for part := range slices.Chunk(frames, crowdBlock) {
		payloads = append(payloads, payloadOf(b, part...))
	}
	witness, began := w.listen(b, "/subscribe", ""), time.Now()
	due := func(i int) time.Time { return began.Add(time.Duration(i) * crowdBeat) }
	var running sync.WaitGroup
	var done atomic.Bool
	running.Go(func() {
		for i := 0; !done.Load(); i++ {
			time.Sleep(time.Until(due(i)))
			w.log.sequence(payloads[i%len(payloads)], 0, crowdBlock)
		}
	})
	running.Go(func() {
		defer done.Store(true)
		for i := 0; b.Context().Err() == nil; i++ {
			for range crowdBlock {
				witness.message()
			}
			w.worst.Store(max(w.worst.Load(), int64(time.Since(due(i)))))
		}
	})
	b.Cleanup(running.Wait)
	return w
}

// gather connects a crowd from another process, and returns once all are within 100 ms of the head.
func (w *crowdBench) gather(b *testing.B, kind, cursor string) (leave func()) {
	crowd := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkCrowd$", "-test.benchtime=1x", kind, cursor)
	crowd.Env = append(os.Environ(), crowdAddress+"="+w.server.Listener.Addr().String())
	require.NoError(b, crowd.Start())
	b.Cleanup(func() { _ = crowd.Wait() }) // it is killed
	require.Eventually(b, func() bool {
		near := w.log.head() - 5*crowdBlock
		return w.streams.Count() > crowdSize && !slices.ContainsFunc(w.Consumers(), func(c stream.Description) bool { return c.Cursor < near })
	}, 45*time.Second, 200*time.Millisecond)
	return func() { _ = crowd.Process.Kill() }
}

// beCrowd drops what it gets, without decrypting it.
func beCrowd(b *testing.B, address, kind, cursor string) {
	var dialling errgroup.Group
	dialling.SetLimit(64)
	for i := range crowdSize {
		dialling.Go(func() error {
			conn, err := net.Dial("tcp", address)
			if err == nil {
				_, err = fmt.Fprintf(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), "GET /subscribe?cursor=%s&%s HTTP/1.1\r\nHost: edge\r\n"+
					"Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", cursor, crowdQuery(kind, i))
				go func() { _, _ = bufio.NewReaderSize(conn, 16<<10).Discard(1 << 62) }()
			}
			return err
		})
	}
	require.NoError(b, dialling.Wait())
	select {}
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkCrowd reports what 10,000 consumers add to an edge. An operation is one second, or one return after 20 s away.
func BenchmarkCrowd(b *testing.B) {
	if address := os.Getenv(crowdAddress); address != "" {
		beCrowd(b, address, os.Args[len(os.Args)-2], os.Args[len(os.Args)-1])
	}
	for _, kind := range []string{"idle", "narrow", "compressed", "follows"} {
		b.Run(kind, func(b *testing.B) {
			const alone = 5 * time.Second // in which the cache fills
			w, start := startCrowdBench(b), cpuTime(b)
			time.Sleep(alone)
			cores, memory := (cpuTime(b)-start).Seconds()/alone.Seconds(), liveBytes()
			w.gather(b, kind, "")
			w.worst.Store(0)
			start = cpuTime(b)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric((cpuTime(b)-start).Seconds()/b.Elapsed().Seconds()-cores, "added-cores")
			b.ReportMetric(float64(w.worst.Load())/1e6, "worst-ms")
			b.ReportMetric((liveBytes()-memory)/crowdSize, "B/consumer")
		})
	}
	b.Run("return", func(b *testing.B) {
		w, spent := startCrowdBench(b), time.Duration(0)
		for b.Loop() {
			b.StopTimer()
			cursor := testTimes.Micros(w.log.head() + 1)
			time.Sleep(20 * time.Second)
			b.StartTimer()
			start := cpuTime(b)
			leave := w.gather(b, "narrow", fmt.Sprint(cursor))
			spent += cpuTime(b) - start
			leave()
		}
		b.ReportMetric(spent.Seconds()/float64(b.N), "CPU-s/op")
		b.ReportMetric(float64(w.worst.Load())/1e6, "worst-ms")
	})
}
