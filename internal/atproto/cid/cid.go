// Package cid names blocks by their content.
//
// Commits and tree nodes always have one kind of name, the SHA-256 of a CBOR
// block, and are held as a CID. A link to a record may be of another kind and
// is held as a Link, byte for byte.
package cid

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"
)

// CID is the SHA-256 digest of a CBOR block. The zero value means absent.
type CID [sha256.Size]byte

// BinarySize is the length of a CID's binary form.
const BinarySize = len(Prefix) + sha256.Size

// Prefix comes before the digest in the binary form: version 1, CBOR, SHA-256, 32 bytes.
const Prefix = "\x01\x71\x12\x20"

var base32Lower = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Sum returns the CID of a block.
func Sum(block []byte) CID { return sha256.Sum256(block) }

// Parse reads the text form of a CID.
func Parse(s string) (CID, error) {
	raw, err := base32Lower.DecodeString(strings.TrimPrefix(s, "b"))
	c, ok := Link(raw).CID()
	if err != nil || !ok || c.String() != s {
		return CID{}, fmt.Errorf("%.100q is not the CID of a CBOR block", s)
	}
	return c, nil
}

// IsZero reports whether the CID is absent.
func (c CID) IsZero() bool { return c == CID{} }

// Append appends the binary form to dst.
func (c CID) Append(dst []byte) []byte { return append(append(dst, Prefix...), c[:]...) }

// Link returns the binary form.
func (c CID) Link() Link { return c.Append(make([]byte, 0, BinarySize)) }

// String returns the text form, or "" for the zero CID.
func (c CID) String() string {
	if c.IsZero() {
		return ""
	}
	return c.Link().String()
}
