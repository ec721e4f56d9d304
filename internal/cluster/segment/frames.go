package segment

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/hashes"
)

// frames are being decoded, one after another. The hashes of their own blocks are holes until fill.
//
// A tree's nodes wait for each other's hashes, so it takes many frames to keep the processor's lanes busy.
type frames struct {
	data   []byte
	holes  []hole
	blocks []frameBlock
	last   frameStart

	batch  hashes.Batch
	queued []int // the blocks in the batch
}

// frameStart is where a frame's parts begin.
type frameStart struct{ data, holes, blocks int }

// A hole names blocks by their index. Lists name holes by their index plus one, and end with 0.
type hole struct {
	at, block int
	within    int // the block that it lies in, or outside
	next      int // for the same block
}

const outside = -1

type frameBlock struct {
	start, end int  // in data; its hash stands just before
	named      bool // its hash is to be computed
	open       int  // the holes in it
	wanted     int  // the list of those for its hash
}

func (f *frames) reset() {
	f.last = frameStart{}
	f.dropLast()
}

func (f *frames) begin() { f.last = frameStart{len(f.data), len(f.holes), len(f.blocks)} }

func (f *frames) dropLast() {
	f.data, f.holes, f.blocks = f.data[:f.last.data], f.holes[:f.last.holes], f.blocks[:f.last.blocks]
}

// lastBlocks returns those of the last frame, by number.
func (f *frames) lastBlocks() []frameBlock { return f.blocks[f.last.blocks:] }

func (f *frames) addBlocks(count int) {
	f.blocks = slices.Grow(f.blocks, count)[:len(f.blocks)+count]
	clear(f.blocks[len(f.blocks)-count:])
}

func (f *frames) addHole(number int) {
	f.holes = append(f.holes, hole{at: len(f.data), block: f.last.blocks + number, within: outside})
	f.data = append(f.data, make([]byte, digestSize)...)
}

// endBlock takes a block whose data has just been appended, and the first of its holes.
func (f *frames) endBlock(number, start, firstHole int) {
	f.lastBlocks()[number] = frameBlock{start: start, end: len(f.data), named: true, open: len(f.holes) - firstHole}
	for i := firstHole; i < len(f.holes); i++ {
		f.holes[i].within = f.last.blocks + number
	}
}

// lastIsClosed reports whether each hole of the last frame is for one of its named blocks.
func (f *frames) lastIsClosed() bool {
	return !slices.ContainsFunc(f.holes[f.last.holes:], func(h hole) bool { return h.block >= len(f.blocks) || !f.blocks[h.block].named })
}

// fill hashes each block once it has no hole, and copies the hash to each link to it. It fails on a cycle, which real hashes cannot form.
func (f *frames) fill() bool {
	for i := range f.holes {
		h := &f.holes[i]
		h.next, f.blocks[h.block].wanted = f.blocks[h.block].wanted, i+1
	}
	f.queued = f.queued[:0]
	queue := func(index int) {
		b := &f.blocks[index]
		f.batch.Add(f.data[b.start:b.end])
		f.queued = append(f.queued, index)
	}
	named := 0
	for index := range f.blocks {
		if b := &f.blocks[index]; b.named {
			named++
			if b.open == 0 {
				queue(index)
			}
		}
	}
	f.batch.Chain(func(number int, sum *hashes.Sum) {
		b := &f.blocks[f.queued[number]]
		*(*hashes.Sum)(f.data[b.start-digestSize:]) = *sum
		for next := b.wanted; next > 0; next = f.holes[next-1].next {
			h := &f.holes[next-1]
			*(*hashes.Sum)(f.data[h.at:]) = *sum
			if h.within == outside {
				continue
			}
			if f.blocks[h.within].open--; f.blocks[h.within].open == 0 {
				queue(h.within)
			}
		}
	})
	return len(f.queued) == named
}
