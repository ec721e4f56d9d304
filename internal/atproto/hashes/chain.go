package hashes

import (
	"crypto/sha256"
	"unsafe"
)

// Chain is Run for messages that depend on others' sums. It gives each sum to a function, which may add
// more messages, until none is left. They are numbered from 0 as they are added, and end in any order.
func (b *Batch) Chain(hashed func(number int, sum *Sum)) {
	first := 0
	if hasLanes && len(b.messages) >= fewestLanes {
		first = b.refill(hashed)
		left := copy(b.messages, b.messages[first:])
		clear(b.messages[left:])
		b.messages = b.messages[:left]
	}
	for len(b.messages) > 0 {
		sums := b.Run()
		for i := range sums {
			hashed(first+i, &sums[i])
		}
		first += len(sums)
	}
}

// refill gives a lane the next message as soon as its own has ended, so that none waits for a longer one.
// It stops once too few are left, and returns how many it has hashed, which are the first.
func (b *Batch) refill(hashed func(number int, sum *Sum)) (next int) {
	var starts [lanes]*byte
	var lengths, offsets [lanes]uint32
	var numbers, blocksLeft [lanes]int // a lane without blocks is free
	for lane := range starts {
		starts[lane] = unsafe.SliceData(b.messages[0]) // a masked read of no page is slow
	}
	alone := func(number int) {
		b.ended[0] = sha256.Sum256(b.messages[number])
		hashed(number, &b.ended[0])
	}
	for busy := 0; busy+len(b.messages)-next >= fewestLanes; {
		step := maxBlocks
		for lane := range lanes {
			for ; blocksLeft[lane] == 0 && next < len(b.messages); next++ {
				if message := b.messages[next]; blocksOf(message) > maxBlocks {
					alone(next)
				} else {
					starts[lane], lengths[lane] = unsafe.SliceData(message), uint32(len(message))
					numbers[lane], blocksLeft[lane] = next, blocksOf(message)
					busy++
				}
			}
			if blocksLeft[lane] > 0 {
				step = min(step, blocksLeft[lane])
			}
		}
		if busy == 0 {
			break
		}
		compress(&b.ended, &b.state, &starts, &lengths, &offsets, uint64(step))
		for lane, left := range blocksLeft {
			if left > step {
				blocksLeft[lane], offsets[lane] = left-step, offsets[lane]+uint32(step*sha256.BlockSize)
			} else if left > 0 {
				blocksLeft[lane], offsets[lane] = 0, 0
				busy--
				hashed(numbers[lane], &b.ended[lane])
			}
		}
	}
	for lane, left := range blocksLeft {
		if left > 0 {
			alone(numbers[lane])
		}
	}
	return next
}
