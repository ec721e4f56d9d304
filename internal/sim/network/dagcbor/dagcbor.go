// Package dagcbor appends DAG-CBOR values to a buffer, without reflection or allocation.
// It checks nothing: callers put map keys in order, and may write invalid data on purpose.
package dagcbor

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/ipfs/go-cid"
)

// Null is the encoding of null.
const Null = 0xf6

// CIDLen is the length of a binary CID.
const CIDLen = len(cidPrefix) + sha256.Size

// cidPrefix stands for version 1, DAG-CBOR, and a SHA-256 digest of 32 bytes.
const cidPrefix = "\x01\x71\x12\x20"

// CID is the digest of a DAG-CBOR block. The zero value stands for no block.
type CID [sha256.Size]byte

// Sum returns the CID of a block.
func Sum(block []byte) CID { return sha256.Sum256(block) }

// Append appends the binary CID.
func (c *CID) Append(b []byte) []byte { return append(append(b, cidPrefix...), c[:]...) }

// String returns the CID as text.
func (c CID) String() string { return cid.NewCidV1(cid.DagCBOR, c.Append(nil)[2:]).String() }

func head(b []byte, major byte, n uint64) []byte {
	major <<= 5
	switch {
	case n < 24:
		return append(b, major|byte(n))
	case n <= math.MaxUint8:
		return append(b, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, major|27), n)
}

// Uint appends an integer.
func Uint(b []byte, n uint64) []byte { return head(b, 0, n) }

// Bytes appends a byte string.
func Bytes(b, value []byte) []byte { return append(head(b, 2, uint64(len(value))), value...) }

// TextHead starts a string of n bytes, which the caller appends.
func TextHead(b []byte, n int) []byte { return head(b, 3, uint64(n)) }

// Text appends a string.
func Text(b []byte, value string) []byte { return append(TextHead(b, len(value)), value...) }

// Field appends a map key and its string value.
func Field(b []byte, key, value string) []byte { return Text(Text(b, key), value) }

// Array starts an array of n items.
func Array(b []byte, n int) []byte { return head(b, 4, uint64(n)) }

// Map starts a map of n pairs.
func Map(b []byte, n int) []byte { return head(b, 5, uint64(n)) }

// Bool appends true or false.
func Bool(b []byte, value bool) []byte {
	if value {
		return append(b, 0xf5)
	}
	return append(b, 0xf4)
}

// Float appends a float, which the protocol forbids and real records hold.
func Float(b []byte, value float64) []byte {
	return binary.BigEndian.AppendUint64(append(b, 0xfb), math.Float64bits(value))
}

// Link appends a link, or null for the zero CID.
func Link(b []byte, c *CID) []byte {
	if *c == (CID{}) {
		return append(b, Null)
	}
	return c.Append(append(b, 0xd8, 42, 0x58, byte(CIDLen+1), 0))
}
