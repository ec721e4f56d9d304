package segment

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// maxText bounds what a part may inflate to. A block ends within one frame of blockBytes.
const maxText = 256 << 20

// These fail only on invalid options.
var (
	plainText = newCompressor(zstd.WithWindowSize(1 << 20))
	// A code for its letters would take a short text twice as long to write, and three times as long to read, and save 7%.
	shortText       = newCompressor(zstd.WithWindowSize(32<<10), zstd.WithEncoderDictRaw(phrasesID, []byte(phrases)), zstd.WithNoEntropyCompression(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxText), zstd.WithDecoderDictRaw(phrasesID, []byte(phrases)))
)

// compressor keeps an encoder for each core. The library's own take turns, so none would find its tables in the cache.
type compressor struct{ encoders sync.Pool }

func newCompressor(options ...zstd.EOption) *compressor {
	common := []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1)}
	return &compressor{sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, slices.Concat(common, options)...)
		return encoder
	}}}
}

func (c *compressor) append(dst, text []byte) []byte {
	encoder := c.encoders.Get().(*zstd.Encoder)
	defer c.encoders.Put(encoder)
	return encoder.EncodeAll(text, dst)
}

func cutChecksum(data []byte) ([]byte, error) {
	covered, sound := codec.CutChecksum(data)
	if !sound {
		return nil, ErrCorrupt
	}
	return covered, nil
}

// appendPart appends the size of the hashes, the hashes, the compressed text and a checksum.
func appendPart(dst, hashes, text []byte, c *compressor) []byte {
	start := len(dst)
	dst = slices.Grow(dst, len(hashes)+len(text)/2+64)
	dst = append(binary.AppendUvarint(dst, uint64(len(hashes))), hashes...)
	return codec.AppendChecksum(c.append(dst, text), start)
}

// zstd passes over a frame that begins with skippable and its length.
const skippable, skippableHead = "\x50\x2a\x4d\x18", 8

// pad makes the part that ends data, from start on, say the same in so many more bytes. It reports false if they are too few.
func pad(data []byte, start, bytes int) ([]byte, bool) {
	if bytes < skippableHead {
		return data, bytes == 0
	}
	data = binary.LittleEndian.AppendUint32(append(data[:len(data)-crc32.Size], skippable...), uint32(bytes-skippableHead))
	return codec.AppendChecksum(append(data, make([]byte, bytes-skippableHead)...), start), true
}

// openPart undoes appendPart. The hashes point into the part, and the text is appended to dst.
func openPart(dst, part []byte) (hashes, text []byte, err error) {
	if part, err = cutChecksum(part); err != nil {
		return nil, dst, err
	}
	size, width := binary.Uvarint(part)
	if width <= 0 || size > uint64(len(part)-width) {
		return nil, dst, ErrCorrupt
	}
	part = part[width:]
	if text, err = decompressor.DecodeAll(part[size:], dst); err != nil {
		return nil, dst, ErrCorrupt
	}
	return part[:size], text, nil
}
