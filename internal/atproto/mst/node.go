// Package mst checks and edits Merkle Search Trees, which map a repository's
// paths to its records.
//
// Work on a hostile tree is bounded by its structure. The root's height comes
// from a key's hash and each child is one lower, which bounds the depth. A
// child's keys lie between its neighbours in the parent, so no node that holds a
// key can be reached twice. MaxEntries and MaxKeySize bound the rest.
package mst

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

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

// Decoder decodes nodes into memory that it reuses after Reset.
type Decoder struct {
	entries   []Entry
	keys      []byte
	unchecked []readNode
}

// readNode is a node whose keys have yet to be hashed.
type readNode struct {
	block   []byte
	entries []Entry
	height  int
}

// Reset invalidates the nodes decoded so far, and lets go of their blocks.
func (d *Decoder) Reset() {
	clear(d.entries)
	d.forgetUnchecked()
	d.entries, d.keys = d.entries[:0], d.keys[:0]
}

// Decode reads a node and checks every rule that holds for it at its position.
// The node points into the block.
func (d *Decoder) Decode(block []byte, at Position) (Node, error) {
	node, err := d.read(block, at)
	if err == nil {
		err = d.checkHeights()
	}
	return node, err
}

// read is Decode, but leaves the heights of the keys to checkHeights.
func (d *Decoder) read(block []byte, at Position) (Node, error) {
	node, err := d.parse(block)
	if err == nil {
		err = node.place(at)
	}
	if err != nil {
		return Node{}, invalid(block, err)
	}
	d.unchecked = append(d.unchecked, readNode{block, node.Entries, node.Height})
	return node, nil
}

// checkHeights hashes together the keys of all the nodes read since it was last called.
func (d *Decoder) checkHeights() error {
	defer d.forgetUnchecked()
	batch := hashes.NewBatch()
	defer batch.Release()
	for _, node := range d.unchecked {
		for i := range node.entries {
			batch.Add(node.entries[i].Key)
		}
	}
	sums := batch.Run()
	for _, node := range d.unchecked {
		for i := range node.entries {
			if heightOf(&sums[i]) != node.height {
				return invalid(node.block, errHeight)
			}
		}
		sums = sums[len(node.entries):]
	}
	return nil
}

func (d *Decoder) forgetUnchecked() {
	clear(d.unchecked)
	d.unchecked = d.unchecked[:0]
}

func invalid(block []byte, why error) error {
	return fmt.Errorf("%w: node %s: %w", ErrInvalid, cid.Sum(block), why)
}

var (
	errEncoding    = errors.New("not a node in canonical encoding")
	errWidth       = fmt.Errorf("over %d entries", MaxEntries)
	errKeySize     = fmt.Errorf("a key is over %d bytes", MaxKeySize)
	errPrefix      = errors.New("a prefix length is not that of the longest shared prefix")
	errOrder       = errors.New("keys are empty, repeated or out of order")
	errRange       = errors.New("a key lies outside the range that its parent allows")
	errHeight      = errors.New("a key is at the wrong height")
	errBelowLeaf   = errors.New("a node of height 0 has a child")
	errSuperfluous = errors.New("a node without entries is a leaf or the root")
)

func (d *Decoder) parse(block []byte) (Node, error) {
	s := cbor.NewScanner(block)
	s.Expect(encodedEntries)
	count := s.Array()
	if count > MaxEntries {
		return Node{}, errWidth
	}
	// One spare entry lets an insertion stay in place without touching the next node.
	first := len(d.entries)
	d.entries = slices.Grow(d.entries, count+1)[:first+count+1]
	entries, keys := d.entries[first:first+count:first+count+1], d.keys
	var key []byte
	for i := range entries {
		s.Expect(encodedKey)
		suffix := s.Bytes()
		s.Expect(encodedPrefix)
		shared := s.Uint()
		s.Expect(encodedRight)
		right, rightEnd := s.NullableCID(), s.Offset()
		s.Expect(encodedValue)
		value := s.Link()
		if s.Failed() {
			return Node{}, errEncoding
		}
		if err := checkKey(key, shared, suffix); err != nil {
			return Node{}, err
		}
		start := len(keys)
		keys = append(append(keys, key[:shared]...), suffix...)
		key = keys[start:]
		e := &entries[i]
		e.Key, e.Value, e.Right, e.rightEnd = key, value, Subtree{CID: right}, rightEnd
	}
	d.keys = keys
	s.Expect(encodedLeft)
	left := s.NullableCID()
	if !s.Done() {
		return Node{}, errEncoding
	}
	return Node{Left: Subtree{CID: left}, Entries: entries, block: block}, nil
}

// checkKey judges a key given as a prefix of the one before it and a suffix.
func checkKey(previous []byte, shared int, suffix []byte) error {
	switch {
	case shared > len(previous):
		return errPrefix
	case shared+len(suffix) > MaxKeySize:
		return errKeySize
	case len(suffix) == 0:
		return errOrder
	case shared == len(previous):
		return nil
	case suffix[0] == previous[shared]:
		return errPrefix
	case suffix[0] < previous[shared]:
		return errOrder
	}
	return nil
}

// place sets the node's height and checks it against its position.
func (n *Node) place(at Position) error {
	n.Height = at.height
	if n.Height == anyHeight && len(n.Entries) > 0 {
		n.Height = KeyHeight(n.Entries[0].Key)
	}
	hasChild := !n.Left.isEmpty()
	for i := range n.Entries {
		hasChild = hasChild || !n.Entries[i].Right.isEmpty()
	}
	switch {
	case hasChild && n.Height == 0:
		return errBelowLeaf
	case len(n.Entries) == 0:
		// Only the root of the empty tree and a pass-through level have no entries.
		if isRoot := at.height == anyHeight; isRoot == hasChild {
			return errSuperfluous
		}
		n.Height = max(n.Height, 0)
	case bytes.Compare(n.Entries[0].Key, at.after) <= 0,
		at.before != nil && bytes.Compare(n.Entries[len(n.Entries)-1].Key, at.before) >= 0:
		return errRange
	}
	return nil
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
