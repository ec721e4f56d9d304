package mst

import "driftwood.example/driftwood/internal/atproto/cid"

var SharedPrefix = sharedPrefix

// Encode returns the blocks of a tree that is all in memory.
func (t *Tree) Encode() map[cid.CID][]byte {
	t.Root()
	blocks := map[cid.CID][]byte{}
	var collect func(*Subtree)
	collect = func(s *Subtree) {
		if s.node == nil {
			return
		}
		blocks[*s.CID] = s.node.appendTo(nil)
		for i := range len(s.node.Entries) + 1 {
			collect(s.node.Child(i))
		}
	}
	collect(t.top())
	return blocks
}
