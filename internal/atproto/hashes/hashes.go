// Package hashes takes the SHA-256 of many short messages at once. With AVX-512 it hashes
// sixteen side by side, one in each lane, which is several times faster than one after another.
package hashes

//go:generate go run ./generate

import (
	"crypto/sha256"
	"slices"
	"sync"
	"unsafe"
)

const (
	lanes = 16
	// fewestLanes in use beat the processor's own instructions for one message.
	fewestLanes = 5
	// Messages of over maxBlocks are rare, and are hashed alone.
	maxBlocks  = 32
	lengthSize = 8
	// maxPooled keeps the memory for a rare crowd of messages out of the pool.
	maxPooled = 1 << 14
)

// Sum is a message's SHA-256.
type Sum = [sha256.Size]byte

// Batch collects messages.
type Batch struct {
	state [lanes]Sum

	messages [][]byte
	sums     []Sum
	// byBlocks groups the messages by padded length, since a pass takes as long as its longest.
	byBlocks [maxBlocks + 1][]int
	order    []int
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Release gives the memory of a batch that has been run to a later one.
func (b *Batch) Release() {
	if cap(b.messages) <= maxPooled {
		batches.Put(b)
	}
}

// Add takes a message, which must stay unchanged until Run returns.
func (b *Batch) Add(message []byte) { b.messages = append(b.messages, message) }

// Run empties the batch, and returns the sums in order. They are valid until the next Run or Release.
func (b *Batch) Run() []Sum {
	b.sums = slices.Grow(b.sums[:0], len(b.messages))[:len(b.messages)]
	longest := 0
	for i, message := range b.messages {
		if blocks := blocksOf(message); supported && blocks <= maxBlocks {
			b.byBlocks[blocks], longest = append(b.byBlocks[blocks], i), max(longest, blocks)
		} else {
			b.sums[i] = sha256.Sum256(message)
		}
	}
	b.order = b.order[:0]
	for blocks := longest; blocks > 0; blocks-- {
		b.order, b.byBlocks[blocks] = append(b.order, b.byBlocks[blocks]...), b.byBlocks[blocks][:0]
	}
	for group := range slices.Chunk(b.order, lanes) {
		b.pass(group)
	}
	clear(b.messages)
	b.messages = b.messages[:0]
	return b.sums
}

func blocksOf(message []byte) int { return (len(message)+lengthSize)/sha256.BlockSize + 1 }

// pass hashes a group of messages, of which the first is the longest.
func (b *Batch) pass(group []int) {
	if len(group) < fewestLanes {
		for _, i := range group {
			b.sums[i] = sha256.Sum256(b.messages[i])
		}
		return
	}
	var starts [lanes]*byte
	var lengths [lanes]uint32
	for lane := range lanes {
		message := b.messages[group[min(lane, len(group)-1)]]
		starts[lane], lengths[lane] = unsafe.SliceData(message), uint32(len(message))
	}
	compress(&b.state, &starts, &lengths, uint64(blocksOf(b.messages[group[0]])))
	for lane, i := range group {
		b.sums[i] = b.state[lane]
	}
}
