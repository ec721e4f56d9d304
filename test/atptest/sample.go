package atptest

import (
	"encoding/binary"
	"testing"
)

// SampleFrames returns the frames of the public network's sample, from the public test sets.
func SampleFrames(tb testing.TB) [][]byte {
	return nonEmpty(tb, "frames.bin", SplitFrames(SharedFile(tb, "firehose-sample/frames.bin")))
}

// SplitFrames splits a file in which each frame follows its length, a little-endian uint32.
func SplitFrames(data []byte) (frames [][]byte) {
	for len(data) > 0 {
		end := 4 + binary.LittleEndian.Uint32(data)
		frames, data = append(frames, data[4:end]), data[end:]
	}
	return frames
}
