package cbor

import (
	"driftwood.example/driftwood/internal/atproto/cid"
)

// Scanner matches a block against a fixed layout in canonical encoding. After
// the first mismatch every method returns zero, so callers check once, at the end.
type Scanner struct {
	block []byte
	// next is the offset of the next item; past the end after a mismatch.
	next int
}

// NewScanner starts at the beginning of a block.
func NewScanner(block []byte) Scanner { return Scanner{block: block} }

// Offset returns how many bytes have matched.
func (s *Scanner) Offset() int { return s.next }

// Failed reports whether there has been a mismatch.
func (s *Scanner) Failed() bool { return s.next > len(s.block) }

// Done reports whether the whole block has matched.
func (s *Scanner) Done() bool { return s.next == len(s.block) }

// Fail counts as a mismatch.
func (s *Scanner) Fail() { s.next = len(s.block) + 1 }

// Accept consumes the given encoding if it comes next.
func (s *Scanner) Accept(encoded string) bool {
	end := s.next + len(encoded)
	if end > len(s.block) || string(s.block[s.next:end]) != encoded {
		return false
	}
	s.next = end
	return true
}

// Expect consumes the given encoding, which must come next.
func (s *Scanner) Expect(encoded string) {
	if !s.Accept(encoded) {
		s.Fail()
	}
}

// argument reads a head whose argument is at most the block's size or 65,535:
// no length or small integer in a block can be more.
func (s *Scanner) argument(want byte) int {
	if s.next < len(s.block) && s.block[s.next]-want < firstSized {
		s.next++
		return int(s.block[s.next-1] - want)
	}
	if s.next+1 < len(s.block) && s.block[s.next] == want|firstSized && s.block[s.next+1] >= firstSized {
		s.next += 2
		return int(s.block[s.next-1])
	}
	if s.Failed() {
		return 0
	}
	major, argument, size := head(s.block[s.next:])
	if major != want || size != headSize(argument) || argument > uint64(max(len(s.block), 1<<16-1)) {
		s.Fail()
		return 0
	}
	s.next += size
	return int(argument)
}

func (s *Scanner) take(size int) []byte {
	start := s.next
	s.next += size
	if s.Failed() {
		s.Fail()
		return nil
	}
	return s.block[start:s.next:s.next]
}

// Uint reads a small integer that is not negative.
func (s *Scanner) Uint() int { return s.argument(majorUint) }

// Array reads the head of an array and returns its length.
func (s *Scanner) Array() int { return s.argument(majorArray) }

// Bytes reads a byte string.
func (s *Scanner) Bytes() []byte { return s.take(s.argument(majorBytes)) }

// Text reads a text string, which may not be valid UTF-8.
func (s *Scanner) Text() []byte { return s.take(s.argument(majorText)) }

// Value reads an item of any type and encoding, or null as nil.
func (s *Scanner) Value() Value {
	if s.Failed() || s.Accept(Null) {
		return nil
	}
	value, _, err := Cut(s.block[s.next:])
	s.next += len(value)
	if err != nil {
		s.Fail()
	}
	return value
}

// Link reads a link of any kind.
func (s *Scanner) Link() cid.Link {
	if link := s.usualLink(); link != nil {
		return link[:]
	}
	s.Expect(linkHead)
	link, ok := linkIn(s.Bytes())
	if !ok {
		s.Fail()
	}
	return link
}

// CID reads a link to a CBOR block. The result points into the block.
func (s *Scanner) CID() *cid.CID {
	if link := s.usualLink(); link != nil {
		return (*cid.CID)(link[cidPrefixSize:])
	}
	s.Fail()
	return nil
}

// usualLink consumes a link to a CBOR block if one comes next.
func (s *Scanner) usualLink() *[cid.BinarySize]byte {
	if s.Failed() || !BeginsWithCID(s.block[s.next:]) {
		return nil
	}
	s.next += CIDSize
	return (*[cid.BinarySize]byte)(s.block[s.next-cid.BinarySize:])
}

// CIDSize is the length of a link to a CBOR block.
const CIDSize = len(CIDHead) + len(cid.CID{})

// BeginsWithCID reports a whole link to a CBOR block. The compiler compares up to eight bytes without a call.
func BeginsWithCID(data []byte) bool {
	return len(data) >= CIDSize && data[0] == CIDHead[0] && string(data[1:len(CIDHead)]) == CIDHead[1:]
}

// ShortUint reads a canonical integer below 65,536, and says how many bytes it takes. That is 0 for anything else.
func ShortUint(head *[3]byte) (value, width int) { return shortHead(head, majorUint) }

// ShortBytesHead is ShortUint for the length of a byte string.
func ShortBytesHead(head *[3]byte) (length, width int) { return shortHead(head, majorBytes) }

func shortHead(head *[3]byte, major byte) (argument, width int) {
	switch info := head[0] - major; {
	case info < firstSized:
		return int(info), 1
	case info == firstSized && head[1] >= firstSized:
		return int(head[1]), 2
	case info == firstSized+1 && head[1] != 0:
		return int(head[1])<<8 | int(head[2]), 3
	}
	return 0, 0
}

// NullableCID reads a link to a CBOR block, or null as nil.
func (s *Scanner) NullableCID() *cid.CID {
	if s.Accept(Null) {
		return nil
	}
	return s.CID()
}
