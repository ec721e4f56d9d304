package mst

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/hashes"
)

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
