package export

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/mst"
)

// Record returns what the tree of Head has at a path, or nil. The error is ErrIncomplete if a block on the way is missing.
func (r *Repo) Record(path []byte) (cid.Link, error) {
	if r.commitBlock == nil {
		return nil, fmt.Errorf("%w: it has no commit", ErrIncomplete)
	}
	w, at := &walk{nodes: r.nodes}, mst.RootPosition
	for next, depth := &r.commit.Head.Root, 0; next != nil && *next != mst.EmptyRoot; depth++ {
		_, node, err := w.load(*next, at, depth)
		if errors.Is(err, mst.ErrMissingNode) {
			return nil, fmt.Errorf("%w: %w", ErrIncomplete, err)
		} else if err != nil {
			return nil, err
		}
		i, found := slices.BinarySearchFunc(node.Entries, path, func(e mst.Entry, path []byte) int { return bytes.Compare(e.Key, path) })
		if found {
			return node.Entries[i].Value, nil
		}
		next, at = node.Child(i), at.Below(&node, i)
	}
	return nil, nil
}
