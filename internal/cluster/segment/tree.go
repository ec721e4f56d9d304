package segment

import (
	"encoding/binary"
	"math"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/prefetch"
)

// Most of a proof's text is the frame around each entry of a tree's nodes, and keys that end in a timestamp. A compressor is at
// its slowest on those. So format 3 writes a node as its count of entries, and for each the length of its shared prefix, its
// shape, the rest of its key and its links. The key's end is kept apart, in five bits a letter.
const (
	nodeStart, entryStart, prefixKey, rightKey, valueKey, leftKey = "\xa2\x61e", "\xa4\x61k", "\x61p", "\x61t", "\x61v", "\x61l"

	// The first bytes of CBOR's heads. From smallHead on, the number is in the next byte.
	uintHead, bytesHead, arrayHead, smallHead = 0x00, 0x40, 0x80, 24

	alphabet            = "234567abcdefghijklmnopqrstuvwxyz"
	maxEnd, letterBits  = 12, 5
	notLetter, wordSize = 1 << letterBits, 8
)

var letters = func() (values [256]byte) {
	for i := range values {
		values[i] = notLetter
	}
	for value, letter := range []byte(alphabet) {
		values[letter] = byte(value)
	}
	return values
}()

// treeWriter is the stream of a block's proofs.
type treeWriter struct {
	streamWriter
	ends    []byte
	entries []treeEntry
	left    *cid.CID
}

type treeEntry struct {
	suffix       []byte
	shared       int
	right, value *cid.CID
}

// load reports whether a block is a node of the usual form: canonical, with numbers below 256, and plain links.
func (w *treeWriter) load(block []byte) bool {
	s := cbor.NewScanner(block)
	s.Expect(nodeStart)
	count := s.Array()
	usual := count <= math.MaxUint8
	for w.entries = w.entries[:0]; len(w.entries) < count && usual; {
		var e treeEntry
		s.Expect(entryStart)
		e.suffix = s.Bytes()
		s.Expect(prefixKey)
		e.shared = s.Uint()
		s.Expect(rightKey)
		e.right = s.NullableCID()
		s.Expect(valueKey)
		e.value = s.NullableCID()
		for _, link := range [...]*cid.CID{e.right, e.value} {
			if link != nil { // the compressors push the slots out of the processor's cache
				prefetch.Value(w.slotOf(link))
			}
		}
		w.entries, usual = append(w.entries, e), e.value != nil && max(e.shared, len(e.suffix)) <= math.MaxUint8
	}
	s.Expect(leftKey)
	w.left = s.NullableCID()
	return usual && s.Done()
}

// node writes what load has accepted.
func (w *treeWriter) node(blocks *blockNumbers) {
	w.number(withChild(len(w.entries), w.left))
	for i := range w.entries {
		e := &w.entries[i]
		plain, packed := len(e.suffix), uint64(0)
		for least := max(plain-maxEnd, 0); plain > least && letters[e.suffix[plain-1]] != notLetter; plain-- {
			packed = packed<<letterBits | uint64(letters[e.suffix[plain-1]])
		}
		end := len(e.suffix) - plain
		w.text = append(append(w.text, byte(withChild(end, e.right)), byte(e.shared), byte(plain)), e.suffix[:plain]...)
		w.ends = binary.LittleEndian.AppendUint64(w.ends, packed)[:len(w.ends)+packedSize(end)]
		if e.right != nil {
			w.link(e.right, blocks)
		}
		w.link(e.value, blocks)
	}
	if w.left != nil {
		w.link(w.left, blocks)
	}
}

func withChild(n int, child *cid.CID) int {
	if child == nil {
		return n << 1
	}
	return n<<1 | 1
}

func packedSize(count int) int { return (count*letterBits + 7) / 8 }

// finishTrees is finish for format 3. The keys' ends follow the hashes, and then their size, in a word that lets each be read as one.
func (w *treeWriter) finishTrees(dst []byte) []byte {
	w.hashes, w.ends = binary.LittleEndian.AppendUint64(append(w.hashes, w.ends...), uint64(len(w.ends))), w.ends[:0]
	return w.finish(dst, plainText)
}

// treeReader reads what a treeWriter wrote.
type treeReader struct {
	streamReader
	ends []byte
}

func (r *treeReader) openTrees(part []byte) error {
	if err := r.open(part); err != nil {
		return err
	}
	last := len(r.hashes) - wordSize
	if last < 0 || binary.LittleEndian.Uint64(r.hashes[last:]) > uint64(last) {
		return ErrCorrupt
	}
	first := last - int(binary.LittleEndian.Uint64(r.hashes[last:]))
	r.hashes, r.ends = r.hashes[:first], r.hashes[first:]
	return nil
}

// node appends a node, whose size has been read, to a frame.
func (r *treeReader) node(f *frames, size int) {
	until, count := len(f.data)+size, r.number()
	f.data = appendHead(append(f.data, nodeStart...), arrayHead, byte(count>>1))
	for range count >> 1 {
		shape := r.take(3)
		if shape == nil || shape[0]>>1 > maxEnd || len(r.ends) < wordSize {
			r.fail()
			return
		}
		end, packed := shape[0]>>1, binary.LittleEndian.Uint64(r.ends)
		var spelled [maxEnd]byte
		for i := range spelled {
			spelled[i], packed = alphabet[packed%notLetter], packed>>letterBits
		}
		r.ends = r.ends[packedSize(int(end)):]
		data := appendHead(append(f.data, entryStart...), bytesHead, shape[2]+end)
		data = append(append(data, r.take(int(shape[2]))...), spelled[:end]...)
		f.data = append(appendHead(append(data, prefixKey...), uintHead, shape[1]), rightKey...)
		r.child(f, int(shape[0]))
		f.data = append(f.data, valueKey...)
		r.link(f)
	}
	f.data = append(f.data, leftKey...)
	r.child(f, count)
	if len(f.data) != until {
		r.fail()
	}
}

func (r *treeReader) child(f *frames, withChild int) {
	if withChild&1 == 0 {
		f.data = append(f.data, cbor.Null...)
	} else {
		r.link(f)
	}
}

func appendHead(dst []byte, first, n byte) []byte {
	if n < smallHead {
		return append(dst, first|n)
	}
	return append(dst, first|smallHead, n)
}
