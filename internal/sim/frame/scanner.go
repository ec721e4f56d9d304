package frame

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("malformed CBOR")

// CBOR's major types.
const (
	majorUint   = 0
	majorBytes  = 2
	majorText   = 3
	majorArray  = 4
	majorMap    = 5
	majorTag    = 6
	majorSimple = 7

	simpleTrue = 21
	simpleNull = 22
)

// scanner walks CBOR in place. A library decoder would check or copy all 5 KB of a frame, which hundreds of consumers cannot afford.
// After a fault every call returns a zero value, so callers check bad once.
type scanner struct {
	rest []byte
	bad  bool
}

func (s *scanner) fail() { s.rest, s.bad = nil, true }

func (s *scanner) take(n uint64) []byte {
	if n > uint64(len(s.rest)) {
		s.fail()
		return nil
	}
	taken := s.rest[:n]
	s.rest = s.rest[n:]
	return taken
}

func (s *scanner) head() (major byte, argument uint64) {
	if len(s.rest) == 0 || s.rest[0]&31 > 27 {
		s.fail()
		return 0, 0
	}
	major, info := s.rest[0]>>5, s.rest[0]&31
	s.rest = s.rest[1:]
	if info < 24 {
		return major, uint64(info)
	}
	for _, b := range s.take(1 << (info - 24)) {
		argument = argument<<8 | uint64(b)
	}
	return major, argument
}

func (s *scanner) expect(want byte) uint64 {
	major, argument := s.head()
	if major != want {
		s.fail()
		return 0
	}
	return argument
}

func (s *scanner) text() []byte  { return s.take(s.expect(majorText)) }
func (s *scanner) bytes() []byte { return s.take(s.expect(majorBytes)) }

// link returns a binary CID.
func (s *scanner) link() []byte {
	s.expect(majorTag)
	if link := s.bytes(); len(link) > 1 {
		return link[1:]
	}
	s.fail()
	return nil
}

// null passes a null, if one comes next.
func (s *scanner) null() bool {
	if len(s.rest) == 0 || s.rest[0] != majorSimple<<5|simpleNull {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) skip() {
	for pending := uint64(1); pending > 0 && !s.bad; pending-- {
		switch major, argument := s.head(); {
		case major == majorBytes || major == majorText:
			s.take(argument)
		case major == majorTag:
			pending++
		case major != majorArray && major != majorMap:
		case argument > uint64(len(s.rest)):
			s.fail()
		case major == majorArray:
			pending += argument
		default:
			pending += 2 * argument
		}
	}
}

// keys yields each key of the map that comes next. The caller must pass the value, or stop.
func (s *scanner) keys(yield func([]byte) bool) {
	for n := s.expect(majorMap); n > 0 && !s.bad; n-- {
		if !yield(s.text()) {
			return
		}
	}
}

// section returns the next length-prefixed part of a CAR file.
func (s *scanner) section() []byte {
	length, size := binary.Uvarint(s.rest)
	if size <= 0 {
		s.fail()
		return nil
	}
	s.rest = s.rest[size:]
	return s.take(length)
}
