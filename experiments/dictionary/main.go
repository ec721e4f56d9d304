// Command dictionary trains a zstd dictionary for the second version of the records feed, on invented records alone.
// It prints what each size saves on a file of real frames, each after its length as a little-endian uint32.
// A released dictionary never changes: give a new one a new id.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/sim/network/lexicon"
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/test/atptest"
)

// Dates vary, so that the dictionary does not age.
var earliest, latest = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()

var mix = []int{mst.Like, mst.Like, mst.Like, mst.Like, mst.Like, mst.Like, mst.Post, mst.Post, mst.Post, mst.Repost, mst.Follow, mst.Block}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: dictionary FRAMES")
	}
	samples, real := messages(invent(6000)), messages(atptest.SplitFrames(must(os.ReadFile(os.Args[1]))))
	measure("none", real)
	for _, size := range []int{2 << 10, 4 << 10, 16 << 10, 64 << 10} {
		options := dict.Options{MaxDictSize: size, HashBytes: 6, ZstdDictID: jetstream.DictionaryID, ZstdDictCompat: true, ZstdLevel: zstd.SpeedFastest}
		trained, name := must(dict.BuildZstdDict(samples, options)), fmt.Sprint(size, ".zdict")
		measure(name, real, zstd.WithEncoderDict(trained))
		if err := os.WriteFile(name, trained, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

func invent(count int) (frames [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		a := atptest.NewAccount(fmt.Sprint("sample", i))
		key := mst.NewKey(mix[i%len(mix)], mst.TID(earliest+random.Int64N(latest-earliest))<<10|mst.TID(random.IntN(1024)))
		write := atptest.Write{Path: key.String(), Record: lexicon.Append(nil, key, *rand.NewPCG(random.Uint64(), 0))}
		frames = append(frames, a.Commit(write).Frame(1))
		switch i % 100 {
		case 0:
			frames = append(frames, a.IdentityFrame(1, fmt.Sprint("name", i, ".bsky.social")), a.AccountFrame(1, true, ""))
		case 1, 2, 3, 4, 5:
			frames = append(frames, a.Commit(atptest.Write{Path: write.Path}).Frame(1))
		}
	}
	return frames
}

func messages(frames [][]byte) (all [][]byte) {
	var e jetstream.Event
	random := rand.New(rand.NewPCG(3, 4))
	for _, frame := range frames {
		for i := range must(e.Load(frame, nil, random.Int64N(1e11))) {
			all = append(all, e.AppendV2(nil, i, earliest+random.Int64N(latest-earliest)))
		}
	}
	return all
}

func measure(name string, messages [][]byte, options ...zstd.EOption) {
	const rounds = 200
	encoder := must(zstd.NewWriter(nil, append(options, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))...))
	var frame []byte
	before, after, began := 0, 0, time.Now()
	for range rounds {
		for _, message := range messages {
			frame = encoder.EncodeAll(message, frame[:0])
			before, after = before+len(message), after+len(frame)
		}
	}
	count := rounds * len(messages)
	fmt.Printf("%s: %d bytes become %d, in %s\n", name, before/count, after/count, time.Since(began)/time.Duration(count))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
