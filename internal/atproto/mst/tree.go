package mst

import (
	"bytes"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// EmptyRoot is the CID of the tree without keys.
var EmptyRoot = cid.Sum(new(Node).appendTo(nil))

// Blocks supplies the nodes of a partial tree, with their hashes checked.
type Blocks interface {
	Get(*cid.CID) ([]byte, bool)
	Len() int
}

// Tree is a partial tree in memory: an absent subtree is known by its CID alone.
// The zero value is the empty tree. It points into its blocks and into the keys
// and values given to it. After an error it must be loaded again.
//
// Edits may leave levels without entries on top. Root drops them, so that an
// edit never needs a node only to learn how tall the tree is.
type Tree struct {
	root   Subtree
	height int

	decoder Decoder
	nodes   []Node
	cids    []cid.CID
}

// Reset makes the tree empty and lets go of its blocks, but keeps its memory.
func (t *Tree) Reset() {
	t.decoder.Reset()
	clear(t.nodes)
	t.root, t.height, t.nodes, t.cids = Subtree{}, 0, t.nodes[:0], t.cids[:0]
}

// Load replaces the tree with the one under root. It checks every node that can
// be reached in blocks, whether an edit will need it or not.
func (t *Tree) Load(root cid.CID, blocks Blocks) error {
	t.Reset()
	if root == EmptyRoot {
		return nil
	}
	t.root.CID = t.keepCID(root)
	block, ok := blocks.Get(t.root.CID)
	if !ok {
		return nil
	}
	if err := t.load(&t.root, block, RootPosition, blocks); err != nil {
		return err
	}
	t.height = t.root.node.Height
	return t.decoder.checkHeights()
}

func (t *Tree) load(s *Subtree, block []byte, at Position, blocks Blocks) error {
	if len(t.nodes) == blocks.Len() {
		return fmt.Errorf("%w: a node is linked twice", ErrInvalid)
	}
	node, err := t.decoder.read(block, at)
	if err != nil {
		return err
	}
	s.node = t.keepNode(node)
	for i := range len(node.Entries) + 1 {
		child := s.node.Child(i)
		if child.CID == nil {
			continue
		}
		if block, ok := blocks.Get(child.CID); ok {
			if err := t.load(child, block, at.Below(s.node, i), blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Tree) keepNode(n Node) *Node {
	t.nodes = append(t.nodes, n)
	return &t.nodes[len(t.nodes)-1]
}

func (t *Tree) keepCID(c cid.CID) *cid.CID {
	t.cids = append(t.cids, c)
	return &t.cids[len(t.cids)-1]
}

// Shows reports whether any key in the nodes that it has begins with a prefix.
func (t *Tree) Shows(prefix []byte) bool {
	return t.root.node.shows(prefix)
}

func (n *Node) shows(prefix []byte) bool {
	if n == nil {
		return false
	}
	i, _ := n.search(prefix)
	return i < len(n.Entries) && bytes.HasPrefix(n.Entries[i].Key, prefix) || n.Child(i).node.shows(prefix)
}

// Set makes a key hold a value, or removes the key if the value is nil. It
// returns the value that the key held, or nil if it was absent.
func (t *Tree) Set(key []byte, value cid.Link) (cid.Link, error) {
	if t.root.node == nil && t.root.CID != nil {
		return nil, missing(t.root)
	}
	height := KeyHeight(key)
	for ; t.height < height; t.height++ {
		t.root = t.subtree(t.root, nil)
	}
	return t.set(&t.root, t.height-height, key, value)
}

// set edits the node that is the given number of levels below s.
func (t *Tree) set(s *Subtree, levels int, key []byte, value cid.Link) (old cid.Link, err error) {
	n, err := t.open(*s)
	if err != nil {
		return nil, err
	}
	i, found := n.search(key)
	if found {
		old = n.Entries[i].Value
	}
	hadChild := !n.Child(i).isEmpty()
	switch {
	case levels > 0:
		old, err = t.set(n.Child(i), levels-1, key, value)
		if hadChild && !n.Child(i).isEmpty() {
			*s = Subtree{node: n} // which keeps its block
			return old, err
		}
	case found && value != nil:
		n.Entries[i].Value = value
	case found:
		*n.Child(i), err = t.merge(*n.Child(i), n.Entries[i].Right)
		n.Entries = slices.Delete(n.Entries, i, i+1)
	case value != nil:
		var right Subtree
		*n.Child(i), right, err = t.split(*n.Child(i), key)
		n.Entries = slices.Insert(n.Entries, i, Entry{Key: key, Value: value, Right: right})
	}
	*s = edited(n)
	return old, err
}

// split divides a subtree into the keys before and after a key of a higher level.
func (t *Tree) split(s Subtree, key []byte) (left, right Subtree, err error) {
	if s.isEmpty() {
		return s, s, nil
	}
	n, err := t.open(s)
	if err != nil {
		return left, right, err
	}
	i, _ := n.search(key)
	*n.Child(i), right, err = t.split(*n.Child(i), key)
	right = t.subtree(right, n.Entries[i:])
	n.Entries = n.Entries[:i:i]
	return edited(n), right, err
}

// merge joins two neighbouring subtrees of one level.
func (t *Tree) merge(left, right Subtree) (Subtree, error) {
	if left.isEmpty() {
		return right, nil
	}
	if right.isEmpty() {
		return left, nil
	}
	l, err := t.open(left)
	if err != nil {
		return Subtree{}, err
	}
	r, err := t.open(right)
	if err != nil {
		return Subtree{}, err
	}
	seam := l.Child(len(l.Entries))
	*seam, err = t.merge(*seam, r.Left)
	l.Entries = append(l.Entries, r.Entries...)
	return edited(l), err
}

// open returns the top node of a subtree, which is a new one if it is empty.
func (t *Tree) open(s Subtree) (*Node, error) {
	switch {
	case s.node != nil:
		return s.node, nil
	case s.CID != nil:
		return nil, missing(s)
	}
	return t.keepNode(Node{}), nil
}

func missing(s Subtree) error { return fmt.Errorf("%w: %s", ErrMissingNode, s.CID) }

func (t *Tree) subtree(left Subtree, entries []Entry) Subtree {
	return edited(t.keepNode(Node{Left: left, Entries: entries}))
}

// edited returns the subtree of a changed node, pruned if nothing is left in it.
func edited(n *Node) Subtree {
	n.block = nil
	if len(n.Entries) == 0 && n.Left.isEmpty() {
		return Subtree{}
	}
	return Subtree{node: n}
}

func (n *Node) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(n.Entries, key, func(e Entry, key []byte) int { return bytes.Compare(e.Key, key) })
}
