package mst

import (
	"sync"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/hashes"
)

// Root returns the CID of the tree as it is now.
//
// If the edits have left only an absent subtree, that is taken as the root. It
// holds the right keys, so a caller that compares it with a known root is safe.
func (t *Tree) Root() cid.CID {
	top := t.top()
	if top.isEmpty() {
		return EmptyRoot
	}
	if t.isEdited(*top) {
		HashAll([]*Tree{t})
	}
	return *t.cid(*top)
}

// top passes over the levels without entries.
func (t *Tree) top() *child {
	top := &t.root
	for n := t.node(*top); n != nil && len(n.entries) == 0; n = t.node(*top) {
		top = &n.left
	}
	return top
}

func (t *Tree) isEdited(c child) bool { return c.node != 0 && t.node(c).edited }

// HashAll does the work of Root for many trees, faster together than apart.
func HashAll(trees []*Tree) {
	h := hashings.Get().(*hashing)
	for _, t := range trees {
		if top := t.top(); t.isEdited(*top) {
			h.schedule(t, top, noParent)
		}
	}
	h.batch.Chain(h.hashed)
	clear(h.nodes)
	h.nodes, h.added, h.encoded = h.nodes[:0], h.added[:0], h.encoded[:0]
	if cap(h.encoded) <= maxPooledBytes {
		hashings.Put(h)
	}
}

const (
	maxPooledBytes = 1 << 20
	noParent       = -1
)

var hashings = sync.Pool{New: func() any { return new(hashing) }}

// hashing gives edited subtrees their CIDs, each once its children have theirs.
type hashing struct {
	nodes   []unhashed
	batch   hashes.Batch
	added   []int // the node of each of the batch's messages
	encoded []byte
}

type unhashed struct {
	tree            *Tree
	subtree         child
	parent, awaited int
}

func (h *hashing) schedule(t *Tree, c *child, parent int) {
	if c.cid == 0 {
		c.cid = t.keep(make([]byte, len(cid.CID{}))).from
	}
	self, n := len(h.nodes), t.node(*c)
	h.nodes = append(h.nodes, unhashed{tree: t, subtree: *c, parent: parent})
	for i := range len(n.entries) + 1 {
		if below := n.child(i); t.isEdited(*below) {
			h.nodes[self].awaited++
			h.schedule(t, below, self)
		}
	}
	h.addIfReady(self)
}

func (h *hashing) addIfReady(i int) {
	u := &h.nodes[i]
	if u.awaited > 0 {
		return
	}
	h.added = append(h.added, i)
	// Only canonical blocks are decoded, and their children's new CIDs are written into them.
	if n := u.tree.node(u.subtree); n.block != (span{}) {
		h.batch.Add(u.tree.at(n.block))
	} else {
		start := len(h.encoded)
		h.encoded = u.tree.encode(h.encoded, n)
		h.batch.Add(h.encoded[start:])
	}
}

func (h *hashing) hashed(message int, sum *hashes.Sum) {
	u := &h.nodes[h.added[message]]
	*u.tree.cid(u.subtree), u.tree.node(u.subtree).edited = *sum, false
	if u.parent != noParent {
		h.nodes[u.parent].awaited--
		h.addIfReady(u.parent)
	}
}
