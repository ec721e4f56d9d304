// Plainzstd measures the segment encoding that lost: zstd over whole frames, and
// over records and proofs apart. See README.md.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
)

const blockBytes = 2 << 20

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: plainzstd FRAMES")
	}
	frames := atptest.SplitFrames(must(os.ReadFile(os.Args[1])))
	var whole, apart [][]byte
	for chunk := range slices.Chunk(frames, blockBytes/5400) {
		records, proofs := split(chunk)
		whole, apart = append(whole, slices.Concat(chunk...)), append(apart, records, proofs)
	}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault, zstd.SpeedBetterCompression} {
		measure("whole", level, whole, len(frames))
		measure("apart", level, apart, len(frames))
	}
}

func split(frames [][]byte) (records, proofs []byte) {
	var parts event.Parts
	for _, frame := range frames {
		stored, slot := must(event.Parse(frame)).AppendCanonical(nil, time.Now())
		parts.Load(stored[:slot], stored[slot:])
		for _, block := range parts.Blocks {
			if parts.IsProof(block) {
				proofs = append(proofs, block.Whole...)
			}
		}
		records = atptest.AppendWithoutProof(append(records, stored[:slot]...), stored[:slot], stored[slot:])
	}
	return records, proofs
}

func measure(name string, level zstd.EncoderLevel, blocks [][]byte, events int) {
	encoder, decoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level))), must(zstd.NewReader(nil))
	var packed, unpacked []byte
	var writing, reading time.Duration
	size, count := 0, 0
	for ; writing < time.Second; count += events {
		for _, block := range blocks {
			start := time.Now()
			packed = encoder.EncodeAll(block, packed[:0])
			middle := time.Now()
			unpacked = must(decoder.DecodeAll(packed, unpacked[:0]))
			writing, reading, size = writing+middle.Sub(start), reading+time.Since(middle), size+len(packed)
		}
	}
	fmt.Printf("%s, %-7s  %d B an event, write %v, read %v\n", name, level, size/count, writing/time.Duration(count), reading/time.Duration(count))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
