package cid

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/mr-tron/base58"
)

// Link is a binary CID of any kind. Nil means absent.
type Link []byte

// MaxLinkSize bounds a Link.
const MaxLinkSize = 100

// sha256Prefix starts a multihash that holds a whole SHA-256 digest.
const sha256Prefix = "\x12\x20"

// Cut splits b after the binary CID that it starts with.
func Cut(b []byte) (link Link, rest []byte, ok bool) {
	size := BinarySize
	if len(b) < size || string(b[:len(Prefix)]) != Prefix {
		if _, size, ok = layout(b); !ok {
			return nil, nil, false
		}
	}
	return b[:size:size], b[size:], true
}

// layout finds the multihash in the binary CID that b starts with.
func layout(b []byte) (hashStart, end int, ok bool) {
	if len(b) >= len(sha256Prefix) && string(b[:len(sha256Prefix)]) == sha256Prefix {
		end = len(sha256Prefix) + sha256.Size // version 0 is a bare multihash
		return 0, end, end <= len(b)
	}
	var fields, starts [4]uint64 // version, codec, hash function, digest length
	for i := range fields {
		value, n := binary.Uvarint(b[end:])
		if n <= 0 || n > 9 || (n > 1 && b[end+n-1] == 0) {
			return 0, 0, false
		}
		fields[i], starts[i] = value, uint64(end)
		end += n
	}
	if fields[0] != 1 || fields[3] > MaxLinkSize {
		return 0, 0, false
	}
	end += int(fields[3])
	return int(starts[2]), end, end <= min(len(b), MaxLinkSize)
}

// CID returns the link as a CID if it names a CBOR block by its SHA-256.
func (l Link) CID() (CID, bool) {
	if len(l) != BinarySize || string(l[:len(Prefix)]) != Prefix {
		return CID{}, false
	}
	return CID(l[len(Prefix):]), true
}

// Digest returns the SHA-256 that the link holds, whatever its codec. It
// reports false for any other hash function.
func (l Link) Digest() (CID, bool) {
	if c, ok := l.CID(); ok {
		return c, true
	}
	start, end, ok := layout(l)
	if !ok || end-start != len(sha256Prefix)+sha256.Size || string(l[start:start+len(sha256Prefix)]) != sha256Prefix {
		return CID{}, false
	}
	return CID(l[end-sha256.Size:]), true
}

// String returns the text form.
func (l Link) String() string { return string(l.AppendText(nil)) }

// AppendText appends the text form to dst.
func (l Link) AppendText(dst []byte) []byte {
	if bytes.HasPrefix(l, []byte(sha256Prefix)) { // version 0 has only this form
		return append(dst, base58.Encode(l)...)
	}
	return base32Lower.AppendEncode(append(dst, 'b'), l)
}
