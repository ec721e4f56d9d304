package segment

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// frame is a frame being decoded. The hashes of its own blocks are holes until fill.
type frame struct {
	data   []byte
	holes  []hole
	blocks []frameBlock // by number
}

type hole struct{ at, block int }

type frameBlock struct {
	start, end         int // in data; its hash stands just before
	firstHole, endHole int
	state              hashState
}

type hashState uint8

const (
	noHash hashState = iota // its link was stored as it is
	unhashed
	hashing
	hashed
)

func (f *frame) reset() { f.data, f.holes, f.blocks = f.data[:0], f.holes[:0], f.blocks[:0] }

func (f *frame) addBlocks(count int) {
	f.blocks = slices.Grow(f.blocks, count)[:len(f.blocks)+count]
	clear(f.blocks[len(f.blocks)-count:])
}

func (f *frame) addHole(block int) {
	f.holes = append(f.holes, hole{at: len(f.data), block: block})
	f.data = append(f.data, make([]byte, digestSize)...)
}

// fill computes the hash of every block, and copies it to each link to that block.
func (f *frame) fill() bool {
	for number := range f.blocks {
		if f.blocks[number].state == unhashed && !f.hash(number) {
			return false
		}
	}
	return f.fillHoles(f.holes)
}

func (f *frame) fillHoles(holes []hole) bool {
	for _, h := range holes {
		if h.block >= len(f.blocks) || !f.hash(h.block) {
			return false
		}
		start := f.blocks[h.block].start
		copy(f.data[h.at:], f.data[start-digestSize:start])
	}
	return true
}

// hash hashes a block after those that it links to. Real hashes cannot form a cycle.
func (f *frame) hash(number int) bool {
	b := &f.blocks[number]
	if b.state != unhashed {
		return b.state == hashed
	}
	b.state = hashing
	if !f.fillHoles(f.holes[b.firstHole:b.endHole]) {
		return false
	}
	*(*cid.CID)(f.data[b.start-digestSize:]) = cid.Sum(f.data[b.start:b.end])
	b.state = hashed
	return true
}
