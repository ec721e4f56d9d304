package segment

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// maxText bounds what a part may inflate to. A block ends within one frame of blockBytes.
const maxText = 256 << 20

var (
	// Both fail only on invalid options.
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxText))
)

func cutChecksum(data []byte) ([]byte, error) {
	covered, sound := codec.CutChecksum(data)
	if !sound {
		return nil, ErrCorrupt
	}
	return covered, nil
}

// appendPart appends the size of the hashes, the hashes, the compressed text and a checksum.
func appendPart(dst, hashes, text []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, len(hashes)+len(text)/2+64)
	dst = append(binary.AppendUvarint(dst, uint64(len(hashes))), hashes...)
	return codec.AppendChecksum(compressor.EncodeAll(text, dst), start)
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
