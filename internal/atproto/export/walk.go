package export

import (
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/mst"
)

const nodesPerYield = 256

// prove checks the tree under root and that its records have arrived.
func (r *Repo) prove(root cid.CID) error {
	if root == mst.EmptyRoot {
		return nil
	}
	file := r.newScratch()
	w := r.newWalk(file)
	if err := errors.Join(w.run(root), file.close()); err != nil {
		// The walk marks nodes before their records are looked for.
		for i := range r.nodes.slots {
			r.nodes.clearProved(i)
		}
		return err
	}
	if w.missingNodes+w.missingRecords > 0 {
		kind := ErrIncomplete
		if w.missingNodes == 0 {
			kind = ErrRecordsMissing
		}
		return fmt.Errorf("%w: %d tree nodes and %d records are missing", kind, w.missingNodes, w.missingRecords)
	}
	return nil
}

// walk is one pass over the part of a tree that is not yet proved. It marks each
// node that it meets as proved, and takes the mark back from a node and its
// ancestors when something below them is missing.
type walk struct {
	yield   func() error
	nodes   *nodeStore
	wanted  wantList
	parents []int32 // by slot
	levels  []*level
	visited int

	missingNodes, missingRecords int
}

func (r *Repo) newWalk(file *scratch) *walk {
	return &walk{
		yield:   r.Yield,
		nodes:   r.nodes,
		wanted:  wantList{spill: spill{file: file}, present: r.present},
		parents: make([]int32, len(r.nodes.slots)),
	}
}

// level is the memory of the node being visited at one depth.
type level struct {
	buffer  []byte
	decoder mst.Decoder
}

const noParent = -1

// edges tells which of a subtree's outer edges are still to be compared with its
// neighbours. That is all that a proved subtree needs in a new place.
type edges struct{ left, right bool }

var bothEdges = edges{left: true, right: true}

func (w *walk) run(root cid.CID) error {
	if err := w.visit(root, mst.RootPosition, 0, noParent, bothEdges); err != nil {
		return err
	}
	return w.wanted.findMissing(w.yield, func(node int) {
		w.missingRecords++
		w.retract(node)
	})
}

func (w *walk) step() error {
	if w.visited++; w.visited%nodesPerYield == 0 {
		return w.yield()
	}
	return nil
}

func (w *walk) visit(c cid.CID, at mst.Position, depth, parent int, check edges) error {
	if err := w.step(); err != nil {
		return err
	}
	self, node, err := w.load(c, at, depth)
	if errors.Is(err, mst.ErrMissingNode) {
		w.missingNodes++
		w.retract(parent)
		return nil
	} else if err != nil {
		return err
	}
	known := w.nodes.proved(self)
	if !known {
		if err := w.enter(self, parent, &node); err != nil {
			return err
		}
	}
	for i := range len(node.Entries) + 1 {
		below := bothEdges
		if known {
			below = edges{left: check.left && i == 0, right: check.right && i == len(node.Entries)}
		}
		if child := node.Child(i); child != nil && below != (edges{}) {
			if err := w.visit(*child, at.Below(&node, i), depth+1, self, below); err != nil {
				return err
			}
		}
	}
	return nil
}

// load returns a node and its slot. The node is valid until the next load at
// that depth.
func (w *walk) load(c cid.CID, at mst.Position, depth int) (int, mst.Node, error) {
	if depth == len(w.levels) {
		w.levels = append(w.levels, new(level))
	}
	memory := w.levels[depth]
	slot, block, err := w.nodes.get(c, &memory.buffer)
	if err != nil {
		return 0, mst.Node{}, err
	}
	if block == nil {
		return 0, mst.Node{}, mst.ErrMissingNode
	}
	memory.decoder.Reset()
	node, err := memory.decoder.Decode(block, at)
	return slot, node, err
}

func (w *walk) enter(self, parent int, node *mst.Node) error {
	w.parents[self] = int32(parent)
	w.nodes.markProved(self)
	for i := range node.Entries {
		if err := w.wanted.add(node.Entries[i].Value, self); err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) retract(node int) {
	for ; node != noParent && w.nodes.proved(node); node = int(w.parents[node]) {
		w.nodes.clearProved(node)
	}
}
