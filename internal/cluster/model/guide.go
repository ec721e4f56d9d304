package model

import (
	"iter"
	"sort"
)

// GuideSpan is where a guide lies in a segment's file. It is zero if there is none. As an array it would be encoded even then.
type GuideSpan struct {
	Offset, HeadSize, Size uint32
}

// Exists reports whether the file has the guide.
func (p GuideSpan) Exists() bool { return p.Size > 0 }

// Carried describes the guide to a run of earlier segments that a segment's file carries.
type Carried struct {
	SeqRange
	// It also lists the events above WideAfter, up to Last, of the accounts in one Slice. Carriers take the slices in turn.
	WideAfter Seq
	Slice     KeySlice
	// Place is zero if the guide could not be made.
	Place GuideSpan
}

// KeySlice is one of KeySlices equal ranges of shard keys.
type KeySlice uint8

const (
	// KeySlices is also how many carriers' runs a wide list spans.
	KeySlices  = 16
	sliceWidth = 1 << 32 / KeySlices
)

// SliceOf takes a shard key.
func SliceOf(key uint32) KeySlice { return KeySlice(key / sliceWidth) }

// BySlice yields the part of some sorted keys that each slice has, if any.
func BySlice(keys []uint32) iter.Seq2[KeySlice, []uint32] {
	return func(yield func(KeySlice, []uint32) bool) {
		for rest := keys; len(rest) > 0; {
			slice := SliceOf(rest[0])
			count := sort.Search(len(rest), func(i int) bool { return SliceOf(rest[i]) > slice })
			if !yield(slice, rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// Keys returns the ends of the slice.
func (s KeySlice) Keys() (first, last uint32) {
	return uint32(s) * sliceWidth, uint32(s)*sliceWidth + sliceWidth - 1
}
