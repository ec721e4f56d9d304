package mst

import (
	"iter"
	"slices"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
)

// Seal hashes the nodes that changed, as part of commit rev, and returns the root's CID.
func (t *Tree) Seal(rev TID) dagcbor.CID {
	if t.root == nil {
		t.root = &Node{}
	}
	t.root.seal(rev)
	return t.root.cid
}

func (n *Node) seal(rev TID) {
	if n == nil || n.sealedAt != 0 {
		return
	}
	for i := range len(n.entries) + 1 {
		(*n.child(i)).seal(rev)
	}
	var scratch [4096]byte
	n.cid, n.sealedAt = dagcbor.Sum(n.Append(scratch[:0])), rev
}

// Root returns the root of a sealed tree.
func (t Tree) Root() *Node { return t.root }

// CID returns a sealed node's CID.
func (n *Node) CID() *dagcbor.CID { return &n.cid }

// Append appends the node's block. Its children must be sealed.
func (n *Node) Append(b []byte) []byte {
	var paths [2][maxPathLen]byte
	var previous []byte
	b = dagcbor.Array(dagcbor.Text(dagcbor.Map(b, 2), "e"), len(n.entries))
	for i := range n.entries {
		e := &n.entries[i]
		path, shared := e.Key.Append(paths[i%2][:0]), 0
		for shared < len(previous) && path[shared] == previous[shared] {
			shared++
		}
		// The keys are written out as bytes, since this is the hottest loop.
		b = dagcbor.Bytes(append(b, "\xa4\x61k"...), path[shared:])
		b = dagcbor.Uint(append(b, "\x61p"...), uint64(shared))
		b = e.right.appendLink(append(b, "\x61t"...))
		b = dagcbor.Link(append(b, "\x61v"...), &e.CID)
		previous = path
	}
	return n.left.appendLink(dagcbor.Text(b, "l"))
}

func (n *Node) appendLink(b []byte) []byte {
	if n == nil {
		return append(b, dagcbor.Null)
	}
	return dagcbor.Link(b, &n.cid)
}

// Prove adds to proof the nodes needed to undo a change to key: those on the paths to its two neighbours.
// They include every node that the change made.
func (t Tree) Prove(proof []*Node, key Key) []*Node {
	for _, bound := range [...]Key{key, key + 1} {
		for n := t.root; n != nil; {
			if !slices.Contains(proof, n) {
				proof = append(proof, n)
			}
			i, _ := n.search(bound)
			n = *n.child(i)
		}
	}
	return proof
}

// Nodes yields the nodes made after rev since, from right to left and with children before their parents.
func (t Tree) Nodes(since TID) iter.Seq[*Node] {
	return func(yield func(*Node) bool) { t.root.walk(since, yield) }
}

func (n *Node) walk(since TID, yield func(*Node) bool) bool {
	if n == nil || n.sealedAt <= since {
		return true
	}
	for i := len(n.entries); i >= 0; i-- {
		if !(*n.child(i)).walk(since, yield) {
			return false
		}
	}
	return yield(n)
}

// Records yields the records written after rev since, in the order of Nodes.
func (t Tree) Records(since TID) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for n := range t.Nodes(since) {
			for _, e := range n.entries {
				if e.Rev > since && !yield(e.Record) {
					return
				}
			}
		}
	}
}
