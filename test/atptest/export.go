package atptest

import (
	"bytes"

	"github.com/bluesky-social/indigo/atproto/repo/mst"
	gocid "github.com/ipfs/go-cid"
	"github.com/ipld/go-car"
	carutil "github.com/ipld/go-car/util"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

type storedBlock struct {
	data []byte
	rev  tid.TID // of the last commit that carried it
}

// CAR returns an archive of CBOR blocks.
func CAR(root cid.CID, blocks ...[]byte) []byte {
	var out bytes.Buffer
	check(car.WriteHeader(&car.CarHeader{Roots: []gocid.Cid{link(root)}, Version: 1}, &out))
	for _, block := range blocks {
		check(carutil.LdWrite(&out, cid.Sum(block).Link(), block))
	}
	return out.Bytes()
}

// Export returns the reply to getRepo: the whole repository if since is 0, else
// its blocks that are newer than since.
func (a *Account) Export(since tid.TID) []byte { return CAR(a.Head.Commit, a.Blocks(since)...) }

// Blocks returns the blocks of Export: each node after all that it links, and
// the commit last.
func (a *Account) Blocks(since tid.TID) [][]byte {
	var out [][]byte
	add := func(c gocid.Cid) {
		if block := a.blocks[c]; block.rev > since {
			out = append(out, block.data)
		}
	}
	var walk func(*mst.Node, gocid.Cid)
	walk = func(node *mst.Node, c gocid.Cid) {
		for _, entry := range node.Entries {
			if entry.IsValue() {
				add(*entry.Value)
			} else {
				walk(entry.Child, *entry.ChildCID)
			}
		}
		add(c)
	}
	walk(a.tree.Root, link(a.Head.Root))
	add(link(a.Head.Commit))
	return out
}
