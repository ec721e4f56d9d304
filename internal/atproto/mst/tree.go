package mst

import (
	"bytes"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// EmptyRoot is the CID of the tree without keys.
var EmptyRoot = cid.Sum(new(memory).encode(nil, new(node)))

// Blocks supplies the nodes of a partial tree, with their hashes checked.
type Blocks interface {
	Get(*cid.CID) ([]byte, bool)
	Len() int
}

// Tree is a partial tree in memory: an absent subtree is known by its CID alone.
// The zero value is the empty tree. It copies its blocks, and the keys and values
// given to it, up to 4 GiB in all. After an error it must be loaded again.
//
// Edits may leave levels without entries on top. Root drops them, so that an
// edit never needs a node only to learn how tall the tree is.
type Tree struct {
	memory
	root   child
	height int
}

// Reset makes the tree empty, but keeps its memory.
func (t *Tree) Reset() {
	t.reset()
	t.root, t.height = child{}, 0
}

// Load replaces the tree with the one under root. It checks every node that can
// be reached in blocks, whether an edit will need it or not.
func (t *Tree) Load(root cid.CID, blocks Blocks) error {
	t.Reset()
	if root == EmptyRoot {
		return nil
	}
	t.root.cid = t.keep(root[:]).from
	block, ok := blocks.Get(t.cid(t.root))
	if !ok {
		return nil
	}
	if err := t.load(&t.root, block, RootPosition, blocks); err != nil {
		return err
	}
	t.height = t.node(t.root).height
	return t.checkHeights(t.nodes)
}

func (t *Tree) load(c *child, block []byte, at Position, blocks Blocks) error {
	if len(t.nodes) == blocks.Len() {
		return fmt.Errorf("%w: a node is linked twice", ErrInvalid)
	}
	n := t.newNode(c)
	if err := t.read(n, block, at); err != nil {
		return err
	}
	for i := range len(n.entries) + 1 {
		below := n.child(i)
		if below.isEmpty() {
			continue
		}
		if block, ok := blocks.Get(t.cid(*below)); ok {
			if err := t.load(below, block, t.below(at, n, i), blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

// Shows reports whether any key in the nodes that it has begins with a prefix.
func (t *Tree) Shows(prefix []byte) bool {
	for n := t.node(t.root); n != nil; {
		i, _ := t.search(n, prefix)
		if i < len(n.entries) && bytes.HasPrefix(t.at(n.entries[i].key), prefix) {
			return true
		}
		n = t.node(*n.child(i))
	}
	return false
}

// Set makes a key hold a value, or removes the key if the value is nil. It returns
// the value that the key held, which is valid until a Reset or Load, or nil if it was absent.
func (t *Tree) Set(key []byte, value cid.Link) (cid.Link, error) {
	if t.root.node == 0 && !t.root.isEmpty() {
		return nil, t.missing(t.root)
	}
	height := KeyHeight(key)
	for ; t.height < height; t.height++ {
		t.root = t.subtree(t.root, nil)
	}
	return t.set(&t.root, t.height-height, key, value)
}

// set edits the node that is the given number of levels below c.
func (t *Tree) set(c *child, levels int, key []byte, value cid.Link) (old cid.Link, err error) {
	n, err := t.open(c)
	if err != nil {
		return nil, err
	}
	i, found := t.search(n, key)
	if found {
		old = t.at(n.entries[i].value)
	}
	hadChild := !n.child(i).isEmpty()
	switch {
	case levels > 0:
		old, err = t.set(n.child(i), levels-1, key, value)
		if hadChild && !n.child(i).isEmpty() {
			n.edited = true // but it keeps its block
			return old, err
		}
	case found && value != nil:
		n.entries[i].value = t.keep(value)
	case found:
		*n.child(i), err = t.merge(*n.child(i), n.entries[i].right)
		n.entries = slices.Delete(n.entries, i, i+1)
	case value != nil:
		var right child
		*n.child(i), right, err = t.split(*n.child(i), key)
		n.entries = slices.Insert(n.entries, i, entry{t.keep(key), t.keep(value), right})
	}
	*c = t.reshaped(*c)
	return old, err
}

// split divides a subtree into the keys before and after a key of a higher level.
func (t *Tree) split(c child, key []byte) (left, right child, err error) {
	if c.isEmpty() {
		return c, c, nil
	}
	n, err := t.open(&c)
	if err != nil {
		return left, right, err
	}
	i, _ := t.search(n, key)
	*n.child(i), right, err = t.split(*n.child(i), key)
	right = t.subtree(right, n.entries[i:])
	n.entries = n.entries[:i:i]
	return t.reshaped(c), right, err
}

// merge joins two neighbouring subtrees of one level.
func (t *Tree) merge(left, right child) (child, error) {
	if left.isEmpty() {
		return right, nil
	}
	if right.isEmpty() {
		return left, nil
	}
	l, err := t.open(&left)
	if err != nil {
		return child{}, err
	}
	r, err := t.open(&right)
	if err != nil {
		return child{}, err
	}
	seam := l.child(len(l.entries))
	*seam, err = t.merge(*seam, r.left)
	l.entries = append(l.entries, r.entries...)
	return t.reshaped(left), err
}

// open returns the top node of a subtree, which is a new one if it is empty.
func (t *Tree) open(c *child) (*node, error) {
	switch {
	case c.node != 0:
		return t.node(*c), nil
	case !c.isEmpty():
		return nil, t.missing(*c)
	}
	return t.newNode(c), nil
}

func (t *Tree) missing(c child) error { return fmt.Errorf("%w: %s", ErrMissingNode, t.cid(c)) }

func (t *Tree) subtree(left child, entries []entry) (c child) {
	n := t.newNode(&c)
	n.left, n.entries = left, entries
	return t.reshaped(c)
}

// reshaped returns a subtree whose node must be encoded anew, pruned if nothing is left in it.
func (t *Tree) reshaped(c child) child {
	n := t.node(c)
	if len(n.entries) == 0 && n.left.isEmpty() {
		return child{}
	}
	n.block, n.edited = span{}, true
	return c
}
