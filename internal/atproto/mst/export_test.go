package mst

import "driftwood.example/driftwood/internal/atproto/cid"

var SharedPrefix = sharedPrefix

// Encode returns the blocks of a tree that is all in memory.
func (t *Tree) Encode() map[cid.CID][]byte {
	t.Root()
	blocks := map[cid.CID][]byte{}
	var collect func(child)
	collect = func(c child) {
		n := t.node(c)
		if n == nil {
			return
		}
		blocks[*t.cid(c)] = t.encode(nil, n)
		for i := range len(n.entries) + 1 {
			collect(*n.child(i))
		}
	}
	collect(*t.top())
	return blocks
}
