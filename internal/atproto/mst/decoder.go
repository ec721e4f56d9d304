package mst

import "driftwood.example/driftwood/internal/atproto/cid"

// Decoder decodes nodes one at a time, for a tree that is too large to load. It reuses their memory after Reset.
type Decoder struct {
	memory
	shown []Entry
}

// Node is one decoded block of a tree.
type Node struct {
	Entries []Entry

	read   *node
	memory *memory
}

// Entry is a key and its record.
type Entry struct {
	Key   []byte
	Value cid.Link
}

// Reset invalidates the nodes decoded so far.
func (d *Decoder) Reset() {
	d.reset()
	d.shown = d.shown[:0]
}

// Decode reads a node and checks every rule that holds for it at its position.
func (d *Decoder) Decode(block []byte, at Position) (Node, error) {
	n := d.newNode(new(child))
	err := d.read(n, block, at)
	if err == nil {
		err = d.checkHeights([]*node{n})
	}
	if err != nil {
		return Node{}, err
	}
	first := len(d.shown)
	for _, e := range n.entries {
		d.shown = append(d.shown, Entry{d.at(e.key), d.at(e.value)})
	}
	return Node{d.shown[first:], n, &d.memory}, nil
}

// Child returns the subtree before entry i, or after the last entry, or nil if it is empty.
func (n *Node) Child(i int) *cid.CID { return n.memory.cid(*n.read.child(i)) }

// Below returns the position of child i of the node n, which is at p.
func (p Position) Below(n *Node, i int) Position { return n.memory.below(p, n.read, i) }
