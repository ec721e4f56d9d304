// Package hashes takes the SHA-256 of many short messages at once. With AVX-512 it hashes
// sixteen side by side, one in each lane, which is several times faster than one after another.
// With only the SHA instructions it hashes two.
package hashes

//go:generate go run ./generate

import (
	"crypto/sha256"
	"encoding/binary"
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
	padded [2][maxBlocks * sha256.BlockSize]byte
	ended  [lanes]Sum
	state  [sha256.Size / 4][lanes]uint32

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
	b.sortByBlocks(b.passShort())
	for left := b.order; len(left) > 0; {
		taken := 1
		switch {
		case hasLanes && len(left) >= fewestLanes:
			taken = min(len(left), lanes)
			b.pass(left[:taken])
		case hasPairs && len(left) > 1 && blocksOf(b.messages[left[0]]) == blocksOf(b.messages[left[1]]):
			taken = 2
			b.pair(left[0], left[1])
		default:
			b.sums[left[0]] = sha256.Sum256(b.messages[left[0]])
		}
		left = left[taken:]
	}
	clear(b.messages)
	b.messages = b.messages[:0]
	return b.sums
}

// passShort hashes the first messages as they come, for as long as each is one block, and returns how many.
// Sorting those would take half as long as hashing them.
func (b *Batch) passShort() (done int) {
	b.sums = slices.Grow(b.sums, lanes)
	var starts [lanes]*byte
	var lengths, offsets [lanes]uint32
	for hasLanes && len(b.messages)-done >= fewestLanes {
		group := b.messages[done:min(done+lanes, len(b.messages))]
		for lane := range lanes {
			message := group[min(lane, len(group)-1)]
			if len(message) >= sha256.BlockSize-lengthSize {
				return done
			}
			starts[lane], lengths[lane] = unsafe.SliceData(message), uint32(len(message))
		}
		compress((*[lanes]Sum)(b.sums[done:done+lanes]), &b.state, &starts, &lengths, &offsets, 1)
		done += len(group)
	}
	return done
}

// sortByBlocks puts the messages from one on in order, the longest first. It hashes those that gain nothing from company.
func (b *Batch) sortByBlocks(from int) {
	longest := 0
	for i := from; i < len(b.messages); i++ {
		message := b.messages[i]
		if blocks := blocksOf(message); (hasLanes || hasPairs) && blocks <= maxBlocks {
			b.byBlocks[blocks], longest = append(b.byBlocks[blocks], i), max(longest, blocks)
		} else {
			b.sums[i] = sha256.Sum256(message)
		}
	}
	b.order = b.order[:0]
	for blocks := longest; blocks > 0; blocks-- {
		b.order, b.byBlocks[blocks] = append(b.order, b.byBlocks[blocks]...), b.byBlocks[blocks][:0]
	}
}

func blocksOf(message []byte) int { return (len(message)+lengthSize)/sha256.BlockSize + 1 }

// pass hashes a group of messages, of which the first is the longest.
func (b *Batch) pass(group []int) {
	var starts [lanes]*byte
	var lengths, offsets [lanes]uint32
	for lane := range lanes {
		message := b.messages[group[min(lane, len(group)-1)]]
		starts[lane], lengths[lane] = unsafe.SliceData(message), uint32(len(message))
	}
	compress(&b.ended, &b.state, &starts, &lengths, &offsets, uint64(blocksOf(b.messages[group[0]])))
	for lane, i := range group {
		b.sums[i] = b.ended[lane]
	}
}

// pair hashes two messages of the same count of blocks.
func (b *Batch) pair(first, second int) {
	blocks := blocksOf(b.messages[first])
	for lane, message := range [...][]byte{b.messages[first], b.messages[second]} {
		padded := b.padded[lane][:blocks*sha256.BlockSize]
		clear(padded[len(message):])
		padded[copy(padded, message)] = 0x80
		binary.BigEndian.PutUint64(padded[len(padded)-lengthSize:], 8*uint64(len(message)))
	}
	compressPair((*[2]Sum)(b.ended[:]), &b.padded, uint64(blocks))
	b.sums[first], b.sums[second] = b.ended[0], b.ended[1]
}
