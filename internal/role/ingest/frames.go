package ingest

import (
	"slices"
	"sync"
)

// frameSizes are the capacities of frames whose memory is used again. It is not cleared,
// since a reader fills all of it that anything looks at.
var (
	frameSizes = [...]int{1 << 10, 2 << 10, 4 << 10, 6 << 10, 8 << 10, 12 << 10, 16 << 10, 32 << 10, 64 << 10}
	framePools [len(frameSizes)]sync.Pool
)

func newFrame(size int) *[]byte {
	class, _ := slices.BinarySearch(frameSizes[:], size)
	if class == len(frameSizes) {
		return new(make([]byte, size))
	}
	frame, ok := framePools[class].Get().(*[]byte)
	if !ok {
		frame = new(make([]byte, frameSizes[class]))
	}
	*frame = (*frame)[:size]
	return frame
}

func recycle(frame *[]byte) {
	if frame == nil {
		return
	}
	if class, pooled := slices.BinarySearch(frameSizes[:], cap(*frame)); pooled {
		framePools[class].Put(frame)
	}
}
