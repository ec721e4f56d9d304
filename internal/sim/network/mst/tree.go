// Package mst is a persistent Merkle Search Tree. A change copies only the nodes on its path,
// so millions of repositories can share a few starting trees, and any old version is a free snapshot.
// It only builds trees: it never reads or verifies one.
package mst

import (
	"slices"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
)

// Record is a value in the tree.
type Record struct {
	Key Key
	// Rev is the commit that wrote it, and Recipe is whatever its owner needs to make its bytes again.
	Rev    TID
	Recipe uint64
	CID    dagcbor.CID
}

type entry struct {
	Record
	right *Node
}

// Node is one block of the tree. Once sealed it never changes.
type Node struct {
	left    *Node
	entries []entry
	cid     dagcbor.CID
	// sealedAt is the rev of the commit that made the node, and zero before that.
	sealedAt TID
}

// Tree is one version of a tree. The zero value is empty. A sealed tree may be copied, and read from many goroutines.
type Tree struct {
	root   *Node
	height int
}

// search returns the position of the first entry that is not below key.
func (n *Node) search(key Key) (i int, found bool) {
	for i < len(n.entries) && n.entries[i].Key < key {
		i++
	}
	return i, i < len(n.entries) && n.entries[i].Key == key
}

// child returns the link to the subtree before entry i.
func (n *Node) child(i int) **Node {
	if i == 0 {
		return &n.left
	}
	return &n.entries[i-1].right
}

// writable returns a node with n's content that may be changed.
func (n *Node) writable() *Node {
	switch {
	case n == nil:
		return &Node{}
	case n.sealedAt == 0:
		return n
	}
	return &Node{left: n.left, entries: slices.Clone(n.entries)}
}

func (n *Node) pruned() *Node {
	if n == nil || len(n.entries) == 0 && n.left == nil {
		return nil
	}
	return n
}

// Put adds a record, or replaces the one with its key.
func (t *Tree) Put(r Record) {
	height := r.Key.Height()
	for ; t.height < height; t.height++ {
		t.root = &Node{left: t.root.pruned()}
	}
	t.root = put(t.root, t.height-height, r)
}

func put(n *Node, depth int, r Record) *Node {
	n = n.writable()
	i, found := n.search(r.Key)
	switch {
	case found:
		n.entries[i].Record = r
	case depth > 0:
		*n.child(i) = put(*n.child(i), depth-1, r)
	default:
		left, right := split(*n.child(i), r.Key)
		*n.child(i) = left
		n.entries = slices.Concat(n.entries[:i], []entry{{r, right}}, n.entries[i:])
	}
	return n
}

func split(n *Node, key Key) (left, right *Node) {
	if n == nil {
		return nil, nil
	}
	i, _ := n.search(key)
	left = &Node{left: n.left, entries: slices.Clone(n.entries[:i])}
	right = &Node{entries: slices.Clone(n.entries[i:])}
	*left.child(i), right.left = split(*n.child(i), key)
	return left.pruned(), right.pruned()
}

// Delete removes the record with the key, if there is one.
func (t *Tree) Delete(key Key) {
	t.root = remove(t.root, key)
	for t.root != nil && len(t.root.entries) == 0 {
		t.root = t.root.left
		t.height--
	}
	if t.root == nil {
		t.height = 0
	}
}

func remove(n *Node, key Key) *Node {
	if n == nil {
		return nil
	}
	n = n.writable()
	if i, found := n.search(key); found {
		*n.child(i) = merge(*n.child(i), n.entries[i].right)
		n.entries = slices.Delete(n.entries, i, i+1)
	} else {
		*n.child(i) = remove(*n.child(i), key)
	}
	return n.pruned()
}

func merge(left, right *Node) *Node {
	if left == nil {
		return right
	}
	if right == nil {
		return left
	}
	seam := len(left.entries)
	n := &Node{left: left.left, entries: slices.Concat(left.entries, right.entries)}
	*n.child(seam) = merge(*left.child(seam), right.left)
	return n
}

// Pick returns a record near a leaf, on the path that choice selects. It fails only in an empty tree.
func (t Tree) Pick(choice uint64) (r Record, ok bool) {
	for n := t.root; n != nil; choice /= 7 {
		i := int(choice % uint64(len(n.entries)+1))
		if len(n.entries) > 0 {
			r, ok = n.entries[i%len(n.entries)].Record, true
		}
		n = *n.child(i)
	}
	return r, ok
}
