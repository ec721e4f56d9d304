// Crowd does the work that the nine-nodes scenario cannot avoid, at its real pace, and nothing else. See ../README.md.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
)

const (
	beat       = 40 * time.Millisecond
	perBeat    = 240
	claimBytes = 190
	copies     = 3
	hosts      = 2000
)

var nodeCount = flag.Int("nodes", 9, "how many nodes, from 3")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The forms of a block.
const (
	frames = iota
	records
	deflatedFrames
	deflatedRecords
	zstdRecords
	deflatedPosts
	forms
)

// crowd has the scenario's classes, each of which takes one part in so many of a form.
var crowd = []struct{ count, form, oneIn int }{
	{5, frames, 1}, {5, deflatedFrames, 1}, {60, records, 1}, {100, deflatedRecords, 1},
	{40, zstdRecords, 1}, {45, deflatedPosts, 1}, {18, records, 18}, {27, records, 32},
}

// block is one beat's events. Its forms are made beforehand too, so that no node waits for another.
type block struct {
	frames, packed, records, posts [][]byte
	forms                          [forms][]byte
}

type node struct {
	peers           []*link
	consumers       []func(*block)
	extent, log     *os.File
	fast, better    *flate.Writer
	zstd            *zstd.Encoder
	out             bytes.Buffer
	scratch, packed []byte
	event           jetstream.Event
}

func newNode() *node {
	file := func() *os.File {
		f := must(os.CreateTemp("", "crowd"))
		return must(f, os.Remove(f.Name()))
	}
	return &node{
		extent: file(), log: file(), fast: must(flate.NewWriter(nil, 1)), better: must(flate.NewWriter(nil, 2)), scratch: make([]byte, 4<<20),
		zstd: must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))),
	}
}

func (n *node) compress(b *block, form int) []byte {
	messages, w := b.records, n.fast
	switch form {
	case deflatedFrames:
		messages, w = b.frames, n.better
	case deflatedPosts:
		messages = b.posts
	}
	n.out.Reset()
	for i, message := range messages {
		if form == zstdRecords {
			n.out.Write(n.zstd.EncodeAll(message, n.scratch[:0]))
			continue
		}
		if i == 0 || form == deflatedPosts {
			w.Reset(&n.out)
		}
		must(w.Write(message))
		must(0, w.Flush())
	}
	return n.out.Bytes()
}

func (n *node) render(frame []byte, take func([]byte)) {
	for part := range must(n.event.Load(frame, nil, 1)) {
		n.out.Reset()
		n.out.Write(n.event.Append(n.out.AvailableBuffer(), part, 1))
		take(n.out.Bytes())
	}
}

func (n *node) prepare(some [][]byte) *block {
	b := &block{frames: some}
	for _, frame := range some {
		b.packed = append(b.packed, must(minlz.Encode(nil, frame, minlz.LevelFastest)))
		n.render(frame, func(record []byte) {
			if b.records = append(b.records, bytes.Clone(record)); bytes.Contains(record, []byte(`"collection":"app.bsky.feed.post"`)) {
				b.posts = append(b.posts, bytes.Clone(record))
			}
		})
	}
	b.forms[frames], b.forms[records] = slices.Concat(b.frames...), slices.Concat(b.records...)
	for form := deflatedFrames; form < forms; form++ {
		b.forms[form] = bytes.Clone(n.compress(b, form))
	}
	return b
}

func save(file *os.File, data []byte, times int) {
	for range times {
		must(file.Write(data))
	}
	must(0, unix.Fdatasync(int(file.Fd())))
}

// step is one node's part of a beat. Node 0 leads. Each frame reaches each node once, packed, and no message is answered.
func (n *node) step(b *block, self int, makes bool) {
	count := len(n.peers) + 1
	voters, claims := min(count, 5), b.forms[frames][:perBeat*claimBytes]
	n.packed = n.packed[:0]
	for i, frame := range b.frames {
		if i%count == self {
			n.packed = append(n.packed, must(minlz.Encode(n.scratch, frame, minlz.LevelFastest))...)
		} else {
			frame = must(minlz.Decode(n.scratch, b.packed[i]))
		}
		n.render(frame, func([]byte) {})
	}
	for i, peer := range n.peers {
		if peer.send(n.packed); self == 0 && i < voters-1 {
			peer.send(claims)
		}
	}
	if save(n.extent, n.packed, copies); self > 0 {
		n.peers[0].send(claims[:len(claims)/count])
	}
	if self < voters {
		save(n.log, claims, 1)
	}
	if makes {
		n.share(b)
	}
	for _, serve := range n.consumers {
		serve(b)
	}
}

func (n *node) share(b *block) {
	for _, class := range crowd {
		if class.form >= deflatedFrames {
			made := n.compress(b, class.form)
			for _, peer := range n.peers[:min(len(n.peers), class.count-1)] {
				peer.send(made)
			}
		}
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

func main() {
	if flag.Parse(); flag.NArg() != 2 {
		fmt.Fprintln(os.Stderr, "usage: crowd [-nodes N] outside|relay FRAMES")
		os.Exit(2)
	}
	all := atptest.SplitFrames(must(os.ReadFile(flag.Arg(1))))
	if flag.Arg(0) == "outside" {
		beOutside(all)
		return
	}
	nodes := connect(*nodeCount)
	var blocks []*block
	for ; len(all) >= perBeat; all = all[perBeat:] {
		blocks = append(blocks, nodes[0].prepare(all[:perBeat]))
	}
	const beats = 100
	ticks := time.Tick(beat)
	for range 3 {
		began, used := time.Now(), cpuTime()
		for turn := range beats {
			<-ticks
			var steps sync.WaitGroup
			for i, n := range nodes {
				steps.Go(func() { n.step(blocks[turn%len(blocks)], i, turn%len(nodes) == i) })
			}
			steps.Wait()
		}
		fmt.Printf("%d nodes: %d µs and %d bytes sent a commit, at %.0f commits/s\n", len(nodes),
			(cpuTime()-used).Microseconds()/beats/perBeat, sent.Swap(0)/beats/perBeat, beats*perBeat/time.Since(began).Seconds())
	}
}
