// Package repo makes signed repositories, their commits and their exports.
// A repository stores no record bytes, and while it has few changes it stores no tree of its own either.
package repo

import (
	"iter"
	"slices"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

// maxChanges is how many changes a repository keeps as a list (56 bytes each), from which each commit rebuilds
// the tree. Past that it keeps the tree, whose own paths take about 10 KB.
const maxChanges = 24

// GenesisRev is the rev of every template, one microsecond after 1970 began. Any clock gives a higher one.
const GenesisRev mst.TID = 1 << 10

// Repo is a repository at one commit. A copy is a snapshot, and the two can be written to separately.
type Repo struct {
	DID string
	// Key signed the head commit, and signs the next one.
	Key keys.Key
	Rev mst.TID
	// base is a template, or the repository's own tree once it has passed maxChanges.
	base mst.Tree
	// changes are not yet in base. One with no CID is a deletion.
	changes []mst.Record
	ownTree bool
}

// New returns a repository that holds the template's records.
func New(did string, key keys.Key, template mst.Tree) Repo {
	return Repo{DID: did, Key: key, Rev: GenesisRev, base: template}
}

func apply(tree *mst.Tree, change mst.Record) {
	if change.CID == (dagcbor.CID{}) {
		tree.Delete(change.Key)
	} else {
		tree.Put(change)
	}
}

func (r *Repo) tree() mst.Tree {
	tree := r.base
	for _, change := range r.changes {
		apply(&tree, change)
	}
	tree.Seal(r.Rev)
	return tree
}

// Records yields every record.
func (r *Repo) Records() iter.Seq[mst.Record] { return r.tree().Records(0) }

// keep stores the outcome of a commit.
func (r *Repo) keep(tree mst.Tree, changes []mst.Record) {
	if r.ownTree || len(r.changes)+len(changes) > maxChanges {
		r.base, r.changes, r.ownTree = tree, nil, true
		return
	}
	r.changes = slices.Concat(r.changes, changes)
}

// Head is a signed commit block.
type Head struct {
	DID       string
	Rev       mst.TID
	Root      dagcbor.CID
	Signature keys.Signature
}

// Head returns the repository's current commit.
func (r *Repo) Head(ring *keys.Ring) Head { return r.sign(ring, r.tree()) }

func (r *Repo) sign(ring *keys.Ring, tree mst.Tree) Head {
	h := Head{DID: r.DID, Rev: r.Rev, Root: *tree.Root().CID()}
	var scratch [256]byte
	h.Signature = ring.Sign(r.Key, h.append(scratch[:0], false))
	return h
}

func (h *Head) append(b []byte, signed bool) []byte {
	fields := 5
	if signed {
		fields++
	}
	b = dagcbor.Field(dagcbor.Map(b, fields), "did", h.DID)
	b = dagcbor.Field(b, "rev", h.Rev.String())
	if signed {
		b = dagcbor.Bytes(dagcbor.Text(b, "sig"), h.Signature[:])
	}
	b = dagcbor.Link(dagcbor.Text(b, "data"), &h.Root)
	b = append(dagcbor.Text(b, "prev"), dagcbor.Null)
	return dagcbor.Uint(dagcbor.Text(b, "version"), 3)
}

// CID returns the commit's CID.
func (h *Head) CID() dagcbor.CID {
	var scratch [256]byte
	return dagcbor.Sum(h.append(scratch[:0], true))
}
