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

// read decodes a node, and checks every rule that holds for it at its position but the heights of its keys.
func (m *memory) read(n *node, block []byte, at Position) error {
	n.block = m.keep(block)
	err := m.parse(n)
	if err == nil {
		err = m.place(n, at)
	}
	if err != nil {
		return invalid(block, err)
	}
	return nil
}

// checkHeights hashes together the keys of nodes that have just been read.
func (m *memory) checkHeights(nodes []*node) error {
	batch := hashes.NewBatch()
	defer batch.Release()
	for _, n := range nodes {
		for _, e := range n.entries {
			batch.Add(m.at(e.key))
		}
	}
	sums := batch.Run()
	for _, n := range nodes {
		for i := range n.entries {
			if heightOf(&sums[i]) != n.height {
				return invalid(m.at(n.block), errHeight)
			}
		}
		sums = sums[len(n.entries):]
	}
	return nil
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

// parse keeps its place in a variable, since a cbor.Scanner's calls would take most of its time.
func (m *memory) parse(n *node) error {
	block, base := m.at(n.block), n.block.from
	s := cbor.NewScanner(block)
	s.Expect(encodedEntries)
	count := s.Array()
	if count > MaxEntries {
		return errWidth
	}
	// One spare entry lets an insertion stay in place without touching the next node.
	first := len(m.entries)
	m.entries = slices.Grow(m.entries, count+1)[:first+count+1]
	entries, text, at := m.entries[first:first+count:first+count+1], m.text, s.Offset()
	var key []byte
	for i := range entries {
		// An entry goes on for longer than this after its start, and after its key.
		const ahead = 8
		if at+ahead > len(block) || block[at] != encodedKey[0] || string(block[at+1:at+len(encodedKey)]) != encodedKey[1:] {
			return errEncoding
		}
		size, width := cbor.ShortBytesHead((*[3]byte)(block[at+len(encodedKey):]))
		if at += len(encodedKey) + width + size; width == 0 || at+ahead > len(block) {
			return errEncoding
		}
		suffix, after := block[at-size:at], (*[ahead]byte)(block[at:])
		shared, width := cbor.ShortUint((*[3]byte)(after[len(encodedPrefix):]))
		if string(after[:len(encodedPrefix)]) != encodedPrefix || width == 0 {
			return errEncoding
		}
		e := &entries[i]
		if e.right, at = linkAfter(encodedRight, block, at+len(encodedPrefix)+width, base); !follows(encodedValue, block, at) {
			return errEncoding
		}
		at += len(encodedValue)
		size, width = cid.BinarySize, cbor.CIDSize
		if !cbor.BeginsWithCID(block[at:]) {
			s := cbor.NewScanner(block[at:])
			size = len(s.Link())
			width = s.Offset()
			if s.Failed() {
				return errEncoding
			}
		}
		at += width
		if err := checkKey(key, shared, suffix); err != nil {
			return err
		}
		start := len(text)
		text = append(append(text, key[:shared]...), suffix...)
		key = text[start:]
		e.key, e.value = span{uint32(start), uint32(len(text))}, span{base + uint32(at-size), base + uint32(at)}
	}
	m.text, n.entries = text, entries
	if n.left, at = linkAfter(encodedLeft, block, at, base); at != len(block) {
		return errEncoding
	}
	return nil
}

// follows reports whether a field's name of one letter comes at an offset, and something after it.
func follows(name string, block []byte, at int) bool {
	return at+len(name) < len(block) && block[at] == name[0] && block[at+1] == name[1]
}

// linkAfter reads a field with a child or null. It returns the offset of its end, or else one past the block's.
func linkAfter(name string, block []byte, at int, base uint32) (child, int) {
	if follows(name, block, at) {
		if at += len(name); block[at] == cbor.Null[0] {
			return child{}, at + len(cbor.Null)
		} else if cbor.BeginsWithCID(block[at:]) {
			return child{cid: base + uint32(at+len(cbor.CIDHead))}, at + cbor.CIDSize
		}
	}
	return child{}, len(block) + 1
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
func (m *memory) place(n *node, at Position) error {
	n.height = at.height
	if n.height == anyHeight && len(n.entries) > 0 {
		n.height = KeyHeight(m.at(n.entries[0].key))
	}
	hasChild := !n.left.isEmpty()
	if n.height == 0 {
		hasChild = hasChild || slices.ContainsFunc(n.entries, func(e entry) bool { return !e.right.isEmpty() })
	}
	switch {
	case hasChild && n.height == 0:
		return errBelowLeaf
	case len(n.entries) == 0:
		// Only the root of the empty tree and a pass-through level have no entries.
		if isRoot := at.height == anyHeight; isRoot == hasChild {
			return errSuperfluous
		}
		n.height = max(n.height, 0)
	case bytes.Compare(m.at(n.entries[0].key), at.after) <= 0,
		at.before != nil && bytes.Compare(m.at(n.entries[len(n.entries)-1].key), at.before) >= 0:
		return errRange
	}
	return nil
}
