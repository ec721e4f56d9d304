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
	if top.CID == nil {
		HashAll([]*Tree{t})
	}
	return *top.CID
}

// top passes over the levels without entries.
func (t *Tree) top() *Subtree {
	top := &t.root
	for top.node != nil && len(top.node.Entries) == 0 {
		top = &top.node.Left
	}
	return top
}

// HashAll does the work of Root for many trees, faster together than apart.
func HashAll(trees []*Tree) {
	h := hashings.Get().(*hashing)
	for _, t := range trees {
		h.schedule(t, t.top())
	}
	batch := hashes.NewBatch()
	defer batch.Release()
	for i := 0; i < len(h.rounds) && len(h.rounds[i]) > 0; i++ {
		h.hash(h.rounds[i], batch)
		clear(h.rounds[i])
		h.rounds[i] = h.rounds[i][:0]
	}
	if cap(h.encoded) <= maxPooledBytes {
		hashings.Put(h)
	}
}

const maxPooledBytes = 1 << 20

var hashings = sync.Pool{New: func() any { return new(hashing) }}

// hashing gives edited subtrees their CIDs in rounds, each after those of its children.
type hashing struct {
	rounds  [][]unhashed
	encoded []byte
}

type unhashed struct {
	tree    *Tree
	subtree *Subtree
}

// schedule returns the first round in which the subtree has its CID.
func (h *hashing) schedule(t *Tree, s *Subtree) (round int) {
	if s.CID != nil || s.node == nil {
		return 0
	}
	for i := range len(s.node.Entries) + 1 {
		if child := s.node.Child(i); child.node != nil {
			round = max(round, h.schedule(t, child))
		}
	}
	if round == len(h.rounds) {
		h.rounds = append(h.rounds, nil)
	}
	h.rounds[round] = append(h.rounds[round], unhashed{t, s})
	return round + 1
}

func (h *hashing) hash(round []unhashed, batch *hashes.Batch) {
	h.encoded = h.encoded[:0]
	for _, u := range round {
		start := len(h.encoded)
		h.encoded = u.subtree.node.appendTo(h.encoded)
		batch.Add(h.encoded[start:])
	}
	for i, sum := range batch.Run() {
		round[i].subtree.CID = round[i].tree.keepCID(sum)
	}
}
