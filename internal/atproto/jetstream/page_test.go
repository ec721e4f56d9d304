package jetstream

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawPayload often has a short period, since a frame may begin with offsets of 1, 4 and 8 that it does not state.
func drawPayload(random *rand.Rand) []byte {
	pattern := make([]byte, []int{1, 4, 8, 13, 200, 3000}[random.IntN(6)])
	for i := range pattern {
		pattern[i] = byte(random.IntN(256))
	}
	size := []int{0, 40, 300, 300, 3000, 150_000}[random.IntN(5+random.IntN(20)/19)]
	return bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

// drawPages returns their rows as they are read.
func drawPages(t *testing.T, random *rand.Rand) (rows []Row, pages Packed) {
	pages = Packed{}
	for range 1 + random.IntN(6) {
		var b Block
		for range 1 + random.IntN(30) {
			b.Add(&Row{Seq: int64(len(rows) + b.Rows + 1), Kind: CreateRow, DID: []byte("did:plc:a"), Rkey: []byte{byte(random.IntN(256))}, Payload: drawPayload(random)})
		}
		stored := b.Page()
		if random.IntN(5) == 0 {
			stored = b.Frame() // as earlier releases have them
		}
		whole, err := blockDecoder.DecodeAll(stored, nil)
		require.NoError(t, err, "an earlier release reads it")
		require.Len(t, whole, 4+b.Bytes)
		read, err := pages.ReadPage(stored)
		require.NoError(t, err)
		for r := range read {
			rows = append(rows, *r)
		}
	}
	return rows, pages
}

func blockOf(rows []Row) (b Block) {
	for i := range rows {
		b.Add(&rows[i])
	}
	return b
}

func TestABlockOfPagesIsOneFrameWithExactlyItsRows(t *testing.T) {
	var frames, plains []byte
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows, pages := drawPages(t, random)
		for range random.IntN(3) {
			switch i, j := random.IntN(len(rows)), random.IntN(len(rows)); random.IntN(3) {
			case 0:
				rows[i], rows[j] = rows[j], rows[i]
			case 1:
				rows[i].Payload = bytes.ToUpper(rows[i].Payload)
			default:
				rows = slices.Delete(rows, i, min(i+1, len(rows)-1))
			}
		}
		b := blockOf(rows)
		frame := b.FrameWith(pages)
		require.Equal(t, len(frame), partsOf(append(slices.Clone(frame), "more"...), func(uint32, []byte) {}), "a client need read only one frame")
		want, err := blockDecoder.DecodeAll(b.Frame(), nil)
		require.NoError(t, err)
		got, err := blockDecoder.DecodeAll(frame, nil)
		require.NoError(t, err, "seed %d", seed)
		require.True(t, bytes.Equal(want, got), "seed %d", seed)
		frames, plains = append(frames, frame...), append(plains, want...)
	}
	t.Run("to the reference decoder too", func(t *testing.T) {
		if _, err := exec.LookPath("zstd"); err != nil {
			t.Skip("needs zstd")
		}
		decode := exec.CommandContext(t.Context(), "zstd", "-d")
		decode.Stdin = bytes.NewReader(frames)
		got, err := decode.Output()
		require.NoError(t, err)
		require.True(t, bytes.Equal(plains, got))
	})
}

func TestThePayloadsOfWholePagesAreNotCompressedAgain(t *testing.T) {
	taken := 0
	for seed := range uint64(50) {
		rows, pages := drawPages(t, rand.New(rand.NewPCG(seed, 0)))
		b := blockOf(rows)
		frame := b.FrameWith(pages)
		for _, page := range pages {
			partsOf(page.frame, func(_ uint32, content []byte) { require.True(t, bytes.Contains(frame, content), "seed %d", seed) })
			taken++
		}
	}
	require.Greater(t, taken, 50)
}
