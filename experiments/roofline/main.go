// Roofline times the primitives that a commit needs under a crowd, in CPU of the calling thread. See README.md.
package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func threadTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

// measure prints the best of five rounds. A step returns the bytes that it made.
func measure(name string, steps int, step func(i int) int) {
	best, made := time.Hour, 0
	for range 5 {
		start := threadTime()
		for i := range steps {
			made += step(i)
		}
		best = min(best, threadTime()-start)
	}
	fmt.Printf("%-28s %8.2f µs %8d bytes\n", name, best.Seconds()*1e6/float64(steps), made/5/steps)
}

func compression(kind string, messages [][]byte) {
	const block = 40 // events of one batch, at 6,000 a second on three nodes
	steps := 20 * len(messages)
	for _, level := range []int{1, 2} {
		for _, context := range []int{block, 1} {
			var out bytes.Buffer
			w := must(flate.NewWriter(&out, level))
			measure(fmt.Sprintf("%s, deflate %d by %d", kind, level, context), steps, func(i int) int {
				if out.Reset(); i%context == 0 {
					w.Reset(&out)
				}
				must(w.Write(messages[i%len(messages)]))
				must(0, w.Flush())
				return out.Len() - 4
			})
		}
	}
	z := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1)))
	out := make([]byte, 1<<20)
	measure(kind+", zstd", steps, func(i int) int { return len(z.EncodeAll(messages[i%len(messages)], out[:0])) })
	var packed [][]byte
	for _, m := range messages {
		packed = append(packed, must(minlz.Encode(nil, m, minlz.LevelFastest)))
	}
	measure(kind+", MinLZ", steps, func(i int) int { return len(must(minlz.Encode(out, messages[i%len(messages)], minlz.LevelFastest))) })
	measure(kind+", MinLZ undone", steps, func(i int) int { return len(must(minlz.Decode(out, packed[i%len(packed)]))) })
}

func sockets(data []byte) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	sender := must(net.Dial("tcp", listener.Addr().String()))
	receiver := must(listener.Accept())
	for _, size := range []int{200, 5500, 48 << 10} {
		measure("socket, write and read", 5000, func(int) int {
			must(sender.Write(data[:size]))
			return must(io.ReadFull(receiver, data[:size]))
		})
	}
}

func main() {
	runtime.LockOSThread()
	frames, records := atptest.SplitFrames(must(os.ReadFile(os.Args[1]))), [][]byte{}
	var event jetstream.Event
	for _, frame := range frames {
		for part := range must(event.Load(frame, nil, 1)) {
			records = append(records, event.Append(nil, part, 1))
		}
	}
	data, out := make([]byte, 64<<20), make([]byte, 32<<10)
	clear(data)
	measure("JSON", 20*len(frames), func(i int) (n int) {
		for part := range must(event.Load(frames[i%len(frames)], nil, 1)) {
			n += len(event.Append(out[:0], part, 1))
		}
		return n
	})
	compression("record", records)
	compression("frame", frames)
	gcm := must(cipher.NewGCM(must(aes.NewCipher(data[:16]))))
	measure("AES-GCM", 4096, func(int) int { return len(gcm.Seal(out[:0], data[:12], data[:16<<10], nil)) })
	measure("copy, cached", 4096, func(int) int { return copy(out, data[:16<<10]) })
	measure("copy, from memory", 4096, func(i int) int { return copy(out, data[i<<14:][:16<<10]) })
	sockets(data)
	file := must(os.CreateTemp("", "roofline"))
	must(0, os.Remove(file.Name()))
	for _, size := range []int{8 << 10, 170 << 10} {
		measure("append and sync", 100, func(int) int {
			must(file.Write(data[:size]))
			return must(size, unix.Fdatasync(int(file.Fd())))
		})
	}
}
