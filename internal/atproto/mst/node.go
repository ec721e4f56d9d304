// Package mst checks and edits Merkle Search Trees, which map a repository's
// paths to its records.
//
// Work on a hostile tree is bounded by its structure. The root's height comes
// from a key's hash and each child is one lower, which bounds the depth. A
// child's keys lie between its neighbours in the parent, so no node that holds a
// key can be reached twice. MaxEntries and MaxKeySize bound the rest.
package mst

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/hashes"
)

const (
	// MaxEntries bounds a node's width. Unless keys are mined, a node is this wide
	// with a probability of 1e-64.
	MaxEntries = 512
	// MaxKeySize bounds a key, in bytes.
	MaxKeySize = 1024
)

var (
	// ErrInvalid means that a tree breaks a rule of its structure, or a limit.
	ErrInvalid = errors.New("invalid tree")
	// ErrMissingNode means that an edit needs a node that was not supplied.
	ErrMissingNode = errors.New("a tree node is missing")
)

// The fixed parts of a node's encoding: {e: [{k, p, t, v}...], l}.
const (
	encodedEntries = "\xa2\x61e"
	encodedKey     = "\xa4\x61k"
	encodedPrefix  = "\x61p"
	encodedRight   = "\x61t"
	encodedValue   = "\x61v"
	encodedLeft    = "\x61l"
)

// Subtree is the place of a child in its parent. The zero value is empty.
type Subtree struct {
	// CID is nil once the subtree has been edited.
	CID *cid.CID
	// node is nil unless a Tree has loaded or made it.
	node *Node
}

func (s Subtree) isEmpty() bool { return s == Subtree{} }

// Entry is a key, its record, and the subtree of the keys that follow it.
type Entry struct {
	Key   []byte
	Value cid.Link
	Right Subtree

	rightEnd int // the offset in the node's block just past the link to Right
}

// Node is one decoded block of a tree.
type Node struct {
	Height  int
	Left    Subtree
	Entries []Entry

	block []byte // that it was decoded from; nil once more than a child's CID has changed
}

// Child returns the subtree before entry i, or after the last entry.
func (n *Node) Child(i int) *Subtree {
	if i == 0 {
		return &n.Left
	}
	return &n.Entries[i-1].Right
}

// Position is what a node's ancestors demand of it.
type Position struct {
	height        int
	after, before []byte // exclusive bounds; nil is open
}

// RootPosition is the position of a tree's root.
var RootPosition = Position{height: anyHeight}

const anyHeight = -1

// Below returns the position of child i of the node n, which is at p.
func (p Position) Below(n *Node, i int) Position {
	p.height = n.Height - 1
	if i > 0 {
		p.after = n.Entries[i-1].Key
	}
	if i < len(n.Entries) {
		p.before = n.Entries[i].Key
	}
	return p
}

// KeyHeight returns the level of the tree at which a key lives.
func KeyHeight(key []byte) int { return heightOf(new(sha256.Sum256(key))) }

func heightOf(digest *hashes.Sum) int {
	zeros := 0
	for rest := digest[:]; len(rest) > 0; rest = rest[8:] {
		word := binary.BigEndian.Uint64(rest)
		zeros += bits.LeadingZeros64(word)
		if word != 0 {
			break
		}
	}
	return zeros / 2
}

// appendTo appends the node's encoding. Every child must have its CID.
func (n *Node) appendTo(dst []byte) []byte {
	if n.block == nil {
		return n.encode(dst)
	}
	// Only canonical blocks are decoded, so this one needs just its children's new CIDs.
	dst = append(dst, n.block...)
	block := dst[len(dst)-len(n.block):]
	n.Left.patch(block)
	for i := range n.Entries {
		n.Entries[i].Right.patch(block[:n.Entries[i].rightEnd])
	}
	return dst
}

// patch writes the CID of a subtree that may have been edited into the link that ends an encoding.
func (s *Subtree) patch(encoded []byte) {
	if s.node != nil {
		*(*cid.CID)(encoded[len(encoded)-len(s.CID):]) = *s.CID
	}
}

func (n *Node) encode(dst []byte) []byte {
	dst = cbor.AppendArray(append(dst, encodedEntries...), len(n.Entries))
	var previous []byte
	for i := range n.Entries {
		entry := &n.Entries[i]
		shared := sharedPrefix(previous, entry.Key)
		dst = cbor.AppendBytes(append(dst, encodedKey...), entry.Key[shared:])
		dst = cbor.AppendInt(append(dst, encodedPrefix...), int64(shared))
		dst = cbor.AppendCID(append(dst, encodedRight...), entry.Right.CID)
		dst = cbor.AppendLink(append(dst, encodedValue...), entry.Value)
		previous = entry.Key
	}
	return cbor.AppendCID(append(dst, encodedLeft...), n.Left.CID)
}

func sharedPrefix(a, b []byte) int {
	const word = 8
	shared, size := 0, min(len(a), len(b))
	for ; shared+word <= size; shared += word {
		if difference := binary.BigEndian.Uint64(a[shared:]) ^ binary.BigEndian.Uint64(b[shared:]); difference != 0 {
			return shared + bits.LeadingZeros64(difference)/8
		}
	}
	for shared < size && a[shared] == b[shared] {
		shared++
	}
	return shared
}
