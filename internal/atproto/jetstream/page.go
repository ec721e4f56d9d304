package jetstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// A page is a block as the relay stores it. Its payloads are a zstd frame of their own, and the last column, so
// a block of many pages takes them over as they are compressed. RFC 8878 has the layout of a frame and its parts.

// Below leastPayloads a second frame costs more room than it saves time. A page with over mostPayloads is no ordinary one.
const leastPayloads, mostPayloads = 2 << 10, 64 << 10

// payloadEncoder codes letters even where nothing repeats. Beside the other columns something always does.
var payloadEncoder = newEncoder(zstd.WithAllLitEntropyCompression(true))

// Page returns the block as it is stored. ReadBlock takes that too, but a client may not.
func (b *Block) Page() []byte {
	payloads := len(b.texts[texts-1])
	if payloads < leastPayloads || payloads > mostPayloads {
		return b.Frame()
	}
	return b.encode(func(packed, plain []byte) []byte {
		cut := len(plain) - payloads
		return payloadEncoder.EncodeAll(plain[cut:], blockEncoder.EncodeAll(plain[:cut], packed))
	})
}

// Payloads are those of a whole page.
type Payloads struct{ plain, frame []byte }

// Packed has the Payloads of some pages, by the seq of the first row of each.
type Packed map[int64]Payloads

// ReadPage is ReadBlock, and notes the page's payloads if they can be taken over, unless p is nil. It keeps the page's memory.
func (p Packed) ReadPage(page []byte) (iter.Seq[*Row], error) {
	const slack = 16 // lets the decoder copy in whole words
	second := page[partsOf(page, func(uint32, []byte) {}):]
	size := plainSize(second)
	data, err := blockDecoder.DecodeAll(page, make([]byte, 0, plainSize(page)+size+slack))
	if err != nil {
		return nil, errors.Join(ErrBadBlock, err)
	}
	rows, err := readColumns(data, false)
	if err == nil && p != nil && size >= leastPayloads {
		p[int64(binary.LittleEndian.Uint64(data[4:]))] = Payloads{data[len(data)-size:], second}
	}
	return rows, err
}

// FrameWith is Frame, but does not compress the payloads of a page again if the block has them all, one after another.
func (b *Block) FrameWith(pages Packed) []byte {
	return b.encode(func(packed, plain []byte) []byte {
		joined, done := joinedFrame{bytes: packed}, 0
		for row, at := 0, len(plain)-len(b.texts[texts-1]); row < b.Rows && len(pages) > 0; row++ {
			page, found := pages[int64(binary.LittleEndian.Uint64(b.numbers[0][8*row:]))]
			if found && at >= done && bytes.HasPrefix(plain[at:], page.plain) {
				joined.compress(plain[done:at])
				joined.add(page.frame)
				done = at + len(page.plain)
			}
			at += b.lengths(row)[texts-1]
		}
		if done == 0 {
			return blockEncoder.EncodeAll(plain, packed)
		}
		joined.compress(plain[done:])
		return joined.finish(plain)
	})
}

// joinedFrame makes one zstd frame of the parts of several. The encoder's frames do not use the offsets that the format
// presets, so nothing in one depends on what precedes it. The checksum is of the plain bytes, so a client would notice if that changed.
type joinedFrame struct {
	bytes, scratch []byte
	last           int // where the last part begins
}

const (
	partHeaderSize, lastPart = 3, 1
	repeatedBytePart         = 1
	// The header has a checksum and a size of four bytes. The window and that size follow.
	joinedHeader = "\x28\xb5\x2f\xfd\x84"
)

func (j *joinedFrame) compress(plain []byte) {
	if len(plain) > 0 {
		j.scratch = blockEncoder.EncodeAll(plain, j.scratch[:0])
		j.add(j.scratch)
	}
}

func (j *joinedFrame) add(frame []byte) {
	if len(j.bytes) == 0 {
		j.bytes = append(append(j.bytes, joinedHeader...), byte(bits.TrailingZeros(blockWindow>>10)<<3), 0, 0, 0, 0)
	}
	partsOf(frame, func(header uint32, content []byte) {
		j.last = len(j.bytes)
		j.bytes = append(binary.LittleEndian.AppendUint32(j.bytes, header&^lastPart)[:j.last+partHeaderSize], content...)
	})
}

func (j *joinedFrame) finish(plain []byte) []byte {
	j.bytes[j.last] |= lastPart
	binary.LittleEndian.PutUint32(j.bytes[len(joinedHeader)+1:], uint32(len(plain)))
	return binary.LittleEndian.AppendUint32(j.bytes, uint32(xxhash.Sum64(plain)))
}

// plainSize is 0 unless some bytes begin with a frame that states a size which a block may have.
func plainSize(frames []byte) int {
	var header zstd.Header
	if header.Decode(frames) != nil || header.FrameContentSize > MaxBlockBytes {
		return 0
	}
	return int(header.FrameContentSize)
}

// partsOf visits what zstd calls the blocks of the first frame, and returns its size. One that is malformed takes all the bytes.
func partsOf(frames []byte, visit func(header uint32, content []byte)) int {
	var frame zstd.Header
	rest, err := frame.DecodeAndStrip(frames)
	for err == nil && len(rest) >= partHeaderSize {
		header := uint32(rest[0]) | uint32(rest[1])<<8 | uint32(rest[2])<<16
		end := partHeaderSize + int(header>>3)
		if header>>1&3 == repeatedBytePart {
			end = partHeaderSize + 1
		}
		if end > len(rest) {
			break
		}
		visit(header, rest[partHeaderSize:end])
		if rest = rest[end:]; header&lastPart != 0 {
			const checksumSize = 4
			return min(len(frames)-len(rest)+checksumSize, len(frames))
		}
	}
	return len(frames)
}
