// Baredrain does only what no relay can leave out of a drain, each step while the frame is in the cache. See README.md.
package main

import (
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/trouble"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/system/memory"
)

const group, batchBytes, diskUnit = 64, 2 << 20, 4 << 10

var (
	cores = flag.Int("cores", 8, "cores for the workers; the sockets' other ends get the rest")
	count = flag.Int("count", 300_000, "commits")

	steps = [...]string{"read", "parse", "verify", "pack", "disk", "send"}
	spent [len(steps)]atomic.Int64
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// share is one worker's frames, each after its length, and their keys.
type share struct {
	stream net.Buffers
	sizes  []int
	keys   []sig.Key
}

func generate(s *scenario.Scenario, shares []share) {
	s.Load.Duration = time.Hour
	plan := must(layout.NewPlan(s, 1, trouble.Target))
	activity, _ := layout.NewActivity(plan.Layout, s, plan.Free)
	store, start := accounts.NewStore(s, plan, make([]string, plan.Hosts()), 0, nil), time.Now().Add(-time.Hour)
	writes, made, usual := make([][]func(*share), len(shares)), 0, store.Shape()
	for turn := range activity.Live() {
		writes[made%len(shares)] = append(writes[made%len(shares)], func(to *share) {
			var held frame.Frame
			shape := usual
			shape.Luck = uint64(turn.Luck)
			store.Edit(plan.Home(turn.Account), turn.Account, func(session *accounts.Session) {
				session.Commit(accounts.Write{Label: accounts.Label{At: start.Add(turn.Due)}, Shape: shape, Hold: &held})
			})
			id, _ := store.Genesis(turn.Account)
			data := held.Append(make([]byte, 4), 1)
			binary.LittleEndian.PutUint32(data, uint32(len(data)))
			to.stream, to.sizes = append(to.stream, data), append(to.sizes, len(data))
			to.keys = append(to.keys, must(sig.ParseMultikey(store.Shared.Ring.Multikey(id.Key))))
		})
		if made++; made == *count {
			break
		}
	}
	var writers sync.WaitGroup
	for i := range shares {
		writers.Go(func() {
			for _, write := range writes[i] {
				write(&shares[i])
			}
		})
	}
	writers.Wait()
}

func connect(secure bool) (client, server net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client, server = must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	if !secure {
		return client, server
	}
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	return tls.Client(client, &tls.Config{InsecureSkipVerify: true}), tls.Server(server, issuer.TLS)
}

func pin(cores []int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	check(unix.SchedSetaffinity(0, &set))
}

func threadTime() int64 {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return now.Nano()
}

func drain(s share, verifier *verify.Verifier, host io.Reader, consumer io.Writer) {
	file := must(os.OpenFile(os.TempDir(), unix.O_TMPFILE|os.O_WRONLY|unix.O_DIRECT, 0o600))
	defer file.Close()
	var read []byte
	payload, jobs, last := model.Payload(must(memory.Reserve(256 << 20))[:0]), make([]verify.Job, group), threadTime()
	lap := func(step int) {
		now := threadTime()
		spent[step].Add(now - last)
		last = now
	}
	for sizes := range slices.Chunk(s.sizes, group) {
		total := 0
		for _, size := range sizes {
			total += size
		}
		read = slices.Grow(read[:0], total)[:total]
		must(io.ReadFull(host, read))
		lap(0)
		jobs = jobs[:0]
		for rest := read; len(rest) > 0; s.keys = s.keys[1:] {
			size := binary.LittleEndian.Uint32(rest)
			jobs, rest = append(jobs, verify.Job{Event: must(event.Parse(rest[4:size])), Key: s.keys[0]}), rest[size:]
		}
		lap(1)
		verifier.Events(jobs, time.Now())
		lap(2)
		for i := range jobs {
			check(jobs[i].Err)
			start := len(payload)
			payload = payload.Append(jobs[i].Event, jobs[i].Event.Time)
			payload = binary.LittleEndian.AppendUint32(payload, extent.Checksum(payload[start:]))
		}
		lap(3)
		if len(payload) >= batchBytes || len(s.keys) == 0 {
			must(file.Write(payload[:(len(payload)+diskUnit-1)/diskUnit*diskUnit]))
			check(unix.Fdatasync(int(file.Fd())))
			lap(4)
			must(consumer.Write(payload))
			lap(5)
			payload = payload[:0]
		}
	}
	ended.Store(new(time.Now()))
}

// ended leaves out the time that deleting the files takes.
var ended atomic.Pointer[time.Time]

func main() {
	flag.Parse()
	s := must(scenario.ReadFile(flag.Arg(0)))
	var set unix.CPUSet
	check(unix.SchedGetaffinity(0, &set))
	var allowed []int
	for core := 0; len(allowed) < set.Count(); core++ {
		if set.IsSet(core) {
			allowed = append(allowed, core)
		}
	}
	own, others := allowed[:*cores], allowed[*cores:]
	shares := make([]share, 2**cores) // one computes while the other waits for the disk
	generate(s, shares)
	runtime.GC()
	runtime.GOMAXPROCS(3 * len(shares))

	var workers sync.WaitGroup
	var bytes atomic.Int64
	verifier, start := verify.New(), time.Now()
	for _, part := range shares {
		in, host := connect(s.Network.TLS)
		consumer, out := connect(s.Network.TLS)
		stream := part.stream
		workers.Go(func() { pin(others); bytes.Add(must(stream.WriteTo(host))) })
		workers.Go(func() { pin(others); must(io.Copy(io.Discard, consumer)) })
		workers.Go(func() { pin(own); drain(part, verifier, in, out); out.Close(); host.Close() })
	}
	workers.Wait()
	fmt.Printf("%s: %.0f commits/s of %d bytes; us:", s.Name, float64(*count)/ended.Load().Sub(start).Seconds(), bytes.Load()/int64(*count))
	sum := 0.0
	for i, step := range steps {
		each := float64(spent[i].Load()) / 1e3 / float64(*count)
		fmt.Printf(" %s %.1f", step, each)
		sum += each
	}
	fmt.Printf(", in all %.1f\n", sum)
}
