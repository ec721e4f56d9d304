package segment

import (
	"bytes"
	"encoding/binary"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
)

// A piece of a frame is written as its size, and then as runs of plain bytes with
// a link after each but the last. A link is one of these.
const (
	linkNew      = iota // the next of the part's hashes
	linkRepeated        // an earlier one of them; how far back follows
	linkBlock           // and above: the hash of a block of the same frame, by its number

	digestSize = len(cid.CID{})
	linkSize   = len(cbor.CIDHead) + digestSize
)

// streamWriter collects the text and the hashes of one part.
type streamWriter struct {
	text, hashes []byte
	// recent has the number of an earlier hash by its first bits, and its third byte, which spares most comparisons. An account that
	// writes again repeats most of its last proof. A slot of an earlier part finds nothing, or this one would have set it again.
	recent [1 << 15]uint32
	// floor is how many bytes of the hashes no link may refer to.
	floor int
}

func (w *streamWriter) number(n int) { w.text = binary.AppendUvarint(w.text, uint64(n)) }

func (w *streamWriter) signed(n int64) { w.text = binary.AppendVarint(w.text, n) }

func (w *streamWriter) piece(data []byte, blocks *blockNumbers) {
	w.number(len(data))
	w.runs(data, blocks)
}

func (w *streamWriter) runs(data []byte, blocks *blockNumbers) {
	for len(data) > 0 {
		run := findLink(data)
		w.number(run)
		w.text = append(w.text, data[:run]...)
		if run == len(data) {
			return
		}
		w.link((*cid.CID)(data[run+len(cbor.CIDHead):]), blocks)
		data = data[run+linkSize:]
	}
}

// findLink returns where the first whole link starts, or len(data).
func findLink(data []byte) int {
	for at, last := 0, len(data)-linkSize; at <= last; at++ {
		skip := bytes.IndexByte(data[at:last+1], cbor.CIDHead[0])
		if skip < 0 {
			break
		}
		at += skip
		if string(data[at:at+len(cbor.CIDHead)]) == cbor.CIDHead {
			return at
		}
	}
	return len(data)
}

func (w *streamWriter) slotOf(digest *cid.CID) *uint32 {
	return &w.recent[int(binary.LittleEndian.Uint16(digest[:]))%len(w.recent)]
}

func (w *streamWriter) link(digest *cid.CID, blocks *blockNumbers) {
	if number, found := blocks.find(digest); found {
		w.number(linkBlock + number)
		return
	}
	slot := w.slotOf(digest)
	if end := int(*slot>>8) * digestSize; byte(*slot) == digest[2] && end > w.floor && end <= len(w.hashes) && *(*cid.CID)(w.hashes[end-digestSize:]) == *digest {
		w.number(linkRepeated)
		w.number((len(w.hashes) - end) / digestSize)
		return
	}
	w.number(linkNew)
	w.hashes = append(w.hashes, digest[:]...)
	*slot = uint32(len(w.hashes)/digestSize)<<8 | uint32(digest[2])
}

// finish appends the part and starts the next.
func (w *streamWriter) finish(dst []byte, c *compressor) []byte {
	dst = appendPart(dst, w.hashes, w.text, c)
	w.text, w.hashes, w.floor = w.text[:0], w.hashes[:0], 0
	return dst
}

// blockNumbers finds a frame's blocks by their hashes.
type blockNumbers struct {
	numbers map[cid.CID]int
	// firstBytes tells which values a hash's first byte takes. Most look-ups end here.
	firstBytes [256]bool
}

func (b *blockNumbers) reset() {
	if len(b.numbers) > 64 || b.numbers == nil { // a map that has been large is slow to clear
		b.numbers = map[cid.CID]int{}
	}
	clear(b.numbers)
	clear(b.firstBytes[:])
}

func (b *blockNumbers) add(digest cid.CID, number int) {
	b.numbers[digest], b.firstBytes[digest[0]] = number, true
}

func (b *blockNumbers) find(digest *cid.CID) (number int, found bool) {
	if b.firstBytes[digest[0]] {
		number, found = b.numbers[*digest]
	}
	return number, found
}

// streamReader reads what a streamWriter wrote. After the first fault every
// method returns zero, so callers check once for each event.
type streamReader struct {
	buffer       []byte
	text, hashes []byte
	usedHashes   int // bytes
	failed       bool
}

func (r *streamReader) open(part []byte) (err error) {
	r.hashes, r.buffer, err = openPart(r.buffer[:0], part)
	r.text, r.usedHashes, r.failed = r.buffer, 0, false
	return err
}

func (r *streamReader) fail() { r.text, r.failed = nil, true }

func (r *streamReader) number() int {
	if len(r.text) > 0 && r.text[0] < 0x80 {
		n := r.text[0]
		r.text = r.text[1:]
		return int(n)
	}
	n, width := binary.Uvarint(r.text)
	if width <= 0 || n > maxText {
		r.fail()
		return 0
	}
	r.text = r.text[width:]
	return int(n)
}

func (r *streamReader) signed() int64 {
	n, width := binary.Varint(r.text)
	if width <= 0 {
		r.fail()
		return 0
	}
	r.text = r.text[width:]
	return n
}

func (r *streamReader) take(size int) (taken []byte) {
	if size > len(r.text) {
		r.fail()
		return nil
	}
	taken, r.text = r.text[:size], r.text[size:]
	return taken
}

// piece appends a piece, whose size has been read, to a frame.
func (r *streamReader) piece(f *frames, size int) {
	end := len(f.data) + size
	for len(f.data) < end && !r.failed {
		f.data = append(f.data, r.take(r.number())...)
		if len(f.data) < end {
			r.link(f)
		}
	}
	if len(f.data) != end {
		r.fail()
	}
}

func (r *streamReader) link(f *frames) {
	f.data = append(f.data, cbor.CIDHead...)
	var end int
	switch kind := r.number(); kind {
	case linkNew:
		r.usedHashes += digestSize
		end = r.usedHashes
	case linkRepeated:
		end = r.usedHashes - r.number()*digestSize
	default:
		f.addHole(kind - linkBlock)
		return
	}
	if end < digestSize || end > len(r.hashes) {
		r.fail()
		return
	}
	f.data = append(f.data, r.hashes[end-digestSize:end]...)
}
