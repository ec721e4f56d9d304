// Segmentrecords times the two ways to render once: segments that carry deflated
// records, which lost, and files on each edge. See README.md.
package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gobwas/ws"
	"github.com/klauspost/compress/flate"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/test/atptest"
)

// blockEvents is about what a segment's block holds.
const blockEvents, passes = 390, 5

var (
	plain    = render.Form{Records: true}
	deflated = render.Form{Records: true, Compression: render.Deflate}
	forms    = []render.Form{deflated, plain, {Records: true, Compression: render.DeflateEach}, {Records: true, Compression: render.Zstd}}
	events   int
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: segmentrecords FRAMES")
	}
	frames, segmentBytes := read(os.Args[1])
	var carried []*block.Block
	size := 0
	report("a store renders and deflates, once for the cluster", func() {
		carried, size = nil, 0
		for _, b := range frames {
			made := convert(convert(b, plain), deflated)
			carried, size = append(carried, made), size+len(made.Data)
		}
	})
	fmt.Printf("segments grow by %.1f%%\n", 100*float64(size)/float64(segmentBytes))
	fromSegments(carried)
	fromFiles(frames)
}

func read(path string) (blocks []*block.Block, segmentBytes int) {
	var writer segment.Writer
	for chunk := range slices.Chunk(atptest.SplitFrames(must(os.ReadFile(path))), blockEvents) {
		f, after := block.NewFramer(), model.Seq(events)
		for _, frame := range chunk {
			events++
			stored, _, _ := model.Payload(nil).Append(must(event.Parse(frame)), time.Now()).Next()
			ev := segment.Event{Seq: model.Seq(events), Wall: time.Now().UnixMicro(), StoredEvent: stored}
			writer.Add(ev)
			_ = f.AddFrame(ev)
		}
		blocks = append(blocks, f.Finish(block.Block{After: after, Last: model.Seq(events)}))
	}
	return blocks, len(writer.Finish())
}

type part struct {
	Data []byte `cbor:"-"`
}

func (p *part) Attachments() []*[]byte { return []*[]byte{&p.Data} }

// fromSegments fetches each block from a store that has it in memory, and derives the form.
// The tables of events are free here, though they too would have to be stored and decoded.
func fromSegments(carried []*block.Block) {
	store, edge := network(), network()
	fetch := rpc.Method[int, part]{Name: "Fetch", Lane: rpc.Bulk}
	fetch.Handle(store, func(_ context.Context, i *int) (*part, error) { return &part{carried[*i].Data}, nil })
	for _, form := range forms {
		report("from segments, for each reader: "+form.String(), func() {
			for i := range carried {
				b := *carried[i]
				b.Data = must(fetch.Call(context.Background(), edge, store.Addr(), &i)).Data
				crc32.Checksum(b.Data, crc32.MakeTable(crc32.Castagnoli))
				if form == plain {
					inflate(&b)
				} else if form != deflated {
					convert(inflate(&b), form)
				}
			}
		})
	}
}

var inflater = flate.NewReader(nil)

// inflate reads a block's messages as one stream. Their subjects have their lengths.
func inflate(b *block.Block) *block.Block {
	var stream bytes.Buffer
	for i := range b.Events {
		if frame := b.Frame(i); len(frame) > 0 {
			stream.Write(frame)
			stream.WriteString("\x00\x00\xff\xff")
		}
	}
	_ = inflater.(flate.Resetter).Reset(&stream, nil)
	f, message := block.NewFramer(), []byte{}
	for i, ev := range b.Events {
		size := int(b.Subjects[i].Size)
		message = slices.Grow(message[:0], size)[:size]
		must(io.ReadFull(inflater, message))
		f.Add(ev, ws.OpText, false, message)
	}
	return f.Finish(*b)
}

func fromFiles(frames []*block.Block) {
	files := kept.New(kept.Config{FS: vfs.Default, Dir: os.TempDir(), MaxBytes: math.MaxInt64, MaxMemory: math.MaxInt64})
	must(files.Fit(0))
	for _, form := range forms {
		size := 0
		for _, b := range frames {
			if b = convert(b, plain); form != plain {
				b = convert(b, form)
			}
			size += must(files.Write(form, []*block.Block{b}, 0))
		}
		report(fmt.Sprintf("from files of %d B an event, for each reader: %s", size/events, form), func() {
			for _, b := range frames {
				must(0, files.Read(files.Find(form, b.After), &kept.Reading{Done: make(chan struct{})}))
			}
		})
	}
}

func convert(b *block.Block, form render.Form) *block.Block {
	return must(render.Make(b, form, b.After))
}

func network() *rpc.Network {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	return must(rpc.New(listener, listener.Addr().String(), "a secret for this experiment"))
}

func report(name string, pass func()) {
	before := cpuTime()
	for range passes {
		pass()
	}
	fmt.Printf("%6.2f µs  %s\n", float64(cpuTime()-before)/1e3/passes/float64(events), name)
}

func cpuTime() int64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
