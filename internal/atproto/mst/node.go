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

// span is a stretch of a memory's text.
type span struct{ from, to uint32 }

// child is the place of a subtree in its parent. The zero value is empty.
type child struct {
	// cid is where the text has its CID, which is stale while its node is edited. It is 0 for a new node until that is hashed.
	cid uint32
	// node is its number from 1, or 0 unless a Tree has loaded or made it.
	node uint32
}

func (c child) isEmpty() bool { return c == child{} }

// entry is a key, its record, and the subtree of the keys that follow it.
type entry struct {
	key, value span
	right      child
}

type node struct {
	height  int
	left    child
	entries []entry

	block  span // that it was decoded from, where its children's CIDs are; zero once more than those has changed
	edited bool // since it was last hashed
}

// child returns the subtree before entry i, or after the last entry.
func (n *node) child(i int) *child {
	if i == 0 {
		return &n.left
	}
	return &n.entries[i-1].right
}

// memory has the bytes of many nodes in one text, and refers to them by offsets.
// So entries are small, and neither the collector nor a reset has to visit them.
type memory struct {
	text    []byte
	entries []entry
	nodes   []*node // those beyond its length are spare
}

func (m *memory) reset() { m.text, m.entries, m.nodes = m.text[:0], m.entries[:0], m.nodes[:0] }

func (m *memory) at(s span) []byte { return m.text[s.from:s.to:s.to] }

func (m *memory) keep(data []byte) span {
	if len(m.text) == 0 {
		m.text = append(m.text, 0) // so that nothing is at 0
	}
	from := len(m.text)
	m.text = append(m.text, data...)
	return span{uint32(from), uint32(len(m.text))}
}

// cid returns nil for an empty subtree.
func (m *memory) cid(c child) *cid.CID {
	if c.cid == 0 {
		return nil
	}
	return (*cid.CID)(m.text[c.cid:])
}

// node returns nil for a subtree that is empty or absent.
func (m *memory) node(c child) *node {
	if c.node == 0 {
		return nil
	}
	return m.nodes[c.node-1]
}

// newNode gives a subtree a node without entries.
func (m *memory) newNode(c *child) *node {
	count := len(m.nodes) + 1
	m.nodes, c.node = slices.Grow(m.nodes, 1)[:count], uint32(count)
	if m.nodes[count-1] == nil {
		m.nodes[count-1] = new(node)
	}
	*m.nodes[count-1] = node{}
	return m.nodes[count-1]
}

// search returns the first entry whose key is not less, and whether that is equal.
func (m *memory) search(n *node, key []byte) (int, bool) {
	low, high := 0, len(n.entries)
	for low < high {
		middle := (low + high) / 2
		switch order := bytes.Compare(m.at(n.entries[middle].key), key); {
		case order < 0:
			low = middle + 1
		case order > 0:
			high = middle
		default:
			return middle, true
		}
	}
	return low, false
}

// Position is what a node's ancestors demand of it.
type Position struct {
	height        int
	after, before []byte // exclusive bounds; nil is open
}

// RootPosition is the position of a tree's root.
var RootPosition = Position{height: anyHeight}

const anyHeight = -1

// below returns the position of child i of the node n, which is at p.
func (m *memory) below(p Position, n *node, i int) Position {
	p.height = n.height - 1
	if i > 0 {
		p.after = m.at(n.entries[i-1].key)
	}
	if i < len(n.entries) {
		p.before = m.at(n.entries[i].key)
	}
	return p
}

// KeyHeight returns the level of the tree at which a key lives.
func KeyHeight(key []byte) int { return heightOf(new(sha256.Sum256(key))) }

func heightOf(digest *hashes.Sum) int {
	at := 0
	for at < len(digest)-8 && binary.BigEndian.Uint64(digest[at:]) == 0 {
		at += 8
	}
	return (8*at + bits.LeadingZeros64(binary.BigEndian.Uint64(digest[at:]))) / 2
}

// encode appends a node's encoding. Every child must have its CID.
func (m *memory) encode(dst []byte, n *node) []byte {
	dst = cbor.AppendArray(append(dst, encodedEntries...), len(n.entries))
	var previous []byte
	for _, e := range n.entries {
		key := m.at(e.key)
		shared := sharedPrefix(previous, key)
		dst = cbor.AppendBytes(append(dst, encodedKey...), key[shared:])
		dst = cbor.AppendInt(append(dst, encodedPrefix...), int64(shared))
		dst = cbor.AppendCID(append(dst, encodedRight...), m.cid(e.right))
		dst = cbor.AppendLink(append(dst, encodedValue...), m.at(e.value))
		previous = key
	}
	return cbor.AppendCID(append(dst, encodedLeft...), m.cid(n.left))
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
