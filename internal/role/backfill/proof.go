package backfill

import (
	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// proof is the part of its tree that a commit carries. That has both neighbours of each deleted
// path, so it shows whether any record of the collection is left.
type proof struct {
	loaded bool
	blocks car.Archive
	tree   mst.Tree
}

// shows reads a commit's blocks, unless they are loaded. A proof that is missing shows nothing.
func (p *proof) shows(blocks, collection []byte) bool {
	if !p.loaded {
		p.loaded = true
		car.LoadAll([]car.Load{{Archive: &p.blocks, Data: blocks}})
		signed, _ := p.blocks.Get(&p.blocks.Root)
		if commit, err := verify.ParseCommit(signed); err != nil || p.tree.Load(commit.Head.Root, &p.blocks) != nil {
			p.tree.Reset()
		}
	}
	return p.tree.Shows([]byte(string(collection) + "/"))
}
