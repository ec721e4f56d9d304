package cbor

import (
	"encoding/binary"
	"math"

	"driftwood.example/driftwood/internal/atproto/cid"
)

const (
	linkHead = "\xd8\x2a"
	// CIDHead is all that comes before the digest in a link to a CBOR block.
	CIDHead       = linkHead + "\x58\x25\x00" + cid.Prefix
	cidPrefixSize = len(cid.Prefix)
)

// maxHeadSize is the most that an integer, or the head of a string, takes.
const maxHeadSize = 9

// headSize returns the size of the shortest head that holds the argument.
func headSize(argument uint64) int {
	switch {
	case argument < firstSized:
		return 1
	case argument <= math.MaxUint8:
		return 2
	case argument <= math.MaxUint16:
		return 3
	case argument <= math.MaxUint32:
		return 5
	}
	return maxHeadSize
}

func appendHead(dst []byte, major byte, argument uint64) []byte {
	switch headSize(argument) {
	case 1:
		return append(dst, major|byte(argument))
	case 2:
		return append(dst, major|firstSized, byte(argument))
	case 3:
		return binary.BigEndian.AppendUint16(append(dst, major|(firstSized+1)), uint16(argument))
	case 5:
		return binary.BigEndian.AppendUint32(append(dst, major|(firstSized+2)), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(dst, major|(firstSized+3)), argument)
}

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte {
	if n < 0 {
		return appendHead(dst, majorNegative, uint64(-1-n))
	}
	return appendHead(dst, majorUint, uint64(n))
}

// AppendBool appends a boolean.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, True...)
	}
	return append(dst, False...)
}

// AppendArray appends the head of an array.
func AppendArray(dst []byte, items int) []byte { return appendHead(dst, majorArray, uint64(items)) }

// AppendMap appends the head of a map. The caller writes the keys by length,
// and bytewise within a length.
func AppendMap(dst []byte, fields int) []byte { return appendHead(dst, majorMap, uint64(fields)) }

// AppendBytesHead appends the head of a byte string, whose bytes the caller appends next.
func AppendBytesHead(dst []byte, size int) []byte { return appendHead(dst, majorBytes, uint64(size)) }

// AppendBytes appends a byte string.
func AppendBytes(dst, b []byte) []byte { return append(AppendBytesHead(dst, len(b)), b...) }

// AppendText appends a text string, which must be valid UTF-8.
func AppendText[S ~string | ~[]byte](dst []byte, s S) []byte {
	return append(appendHead(dst, majorText, uint64(len(s))), s...)
}

// AppendLink appends a link, or null for nil.
func AppendLink(dst []byte, link cid.Link) []byte {
	if link == nil {
		return append(dst, Null...)
	}
	if len(link) == cid.BinarySize {
		return append(append(dst, CIDHead[:len(CIDHead)-cidPrefixSize]...), link...)
	}
	dst = appendHead(append(dst, linkHead...), majorBytes, uint64(1+len(link)))
	return append(append(dst, 0), link...)
}

// AppendCID appends a link to a CBOR block, or null for nil.
func AppendCID(dst []byte, c *cid.CID) []byte {
	if c == nil {
		return append(dst, Null...)
	}
	return append(append(dst, CIDHead...), c[:]...)
}
