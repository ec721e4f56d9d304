package hashes_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/hashes"
)

func messages(random *rand.ChaCha8, count int, size func() int) [][]byte {
	all := make([][]byte, count)
	for i := range all {
		all[i] = make([]byte, size())
		_, _ = random.Read(all[i])
	}
	return all
}

func check(t *testing.T, batch *hashes.Batch, all [][]byte) {
	for _, message := range all {
		batch.Add(message)
	}
	sums := batch.Run()
	for i, message := range all {
		if sums[i] != sha256.Sum256(message) {
			require.Failf(t, "wrong sum", "message %d of %d, of %d bytes", i, len(all), len(message))
		}
	}
}

func TestEveryLengthInEveryLaneAgreesWithTheLibrary(t *testing.T) {
	random, batch := rand.NewChaCha8([32]byte{1}), hashes.NewBatch()
	for size := 2200; size >= 0; size-- {
		check(t, batch, messages(random, 16, func() int { return size }))
	}
}

func TestMixedLengthsAgreeWithTheLibrary(t *testing.T) {
	random, batch := rand.NewChaCha8([32]byte{2}), hashes.NewBatch()
	sizes := rand.New(random)
	for round := range 600 {
		check(t, batch, messages(random, round%60, func() int { return sizes.IntN(1 + round*4) }))
	}
}

// FuzzBatch cuts its messages from one run of bytes, so that a read past the end of one would show.
func FuzzBatch(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 600), []byte{0, 1, 55, 56, 63, 64, 119, 120})
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		var all [][]byte
		for _, size := range sizes {
			cut := min(int(size), len(data))
			all, data = append(all, data[:cut]), data[cut:]
		}
		check(t, hashes.NewBatch(), all)
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{35, 400} {
		all, sums := messages(rand.NewChaCha8([32]byte{}), 64, func() int { return size }), make([][sha256.Size]byte, 64)
		b.Run(fmt.Sprint(size, "B/lanes"), func(b *testing.B) {
			batch := hashes.NewBatch()
			for b.Loop() {
				for _, message := range all {
					batch.Add(message)
				}
				batch.Run()
			}
		})
		b.Run(fmt.Sprint(size, "B/library"), func(b *testing.B) {
			for b.Loop() {
				for i, message := range all {
					sums[i] = sha256.Sum256(message)
				}
			}
		})
	}
}

func TestChainsAgreeWithTheLibrary(t *testing.T) {
	random, batch := rand.NewChaCha8([32]byte{3}), hashes.NewBatch()
	sizes := rand.New(random)
	for round := range 600 {
		size := func() int { return sizes.IntN(1 + round*4) }
		all, later := messages(random, round%40, size), messages(random, round%90, size)
		for _, message := range all {
			batch.Add(message)
		}
		hashed := map[int]int{}
		batch.Chain(func(number int, sum *hashes.Sum) {
			require.Equal(t, sha256.Sum256(all[number]), *sum, "round %d, message %d", round, number)
			hashed[number]++
			for range min(sizes.IntN(3), len(later)) {
				batch.Add(later[0])
				all, later = append(all, later[0]), later[1:]
			}
		})
		for number := range all {
			require.Equal(t, 1, hashed[number], "round %d, message %d", round, number)
		}
	}
}
