package repo

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

// Op is one change in a commit. A create has no Prev, and a delete has no CID.
type Op struct {
	mst.Record
	Prev dagcbor.CID
}

// Action is what a frame calls the op.
func (op *Op) Action() string {
	switch (dagcbor.CID{}) {
	case op.Prev:
		return "create"
	case op.CID:
		return "delete"
	}
	return "update"
}

// Commit is a head with the diff that leads to it. A caller may spoil any field before it asks for the CAR.
type Commit struct {
	Head
	// Since and PrevData are zero in an account's first commit.
	Since    mst.TID
	PrevData dagcbor.CID
	Ops      []Op
	Proof    []*mst.Node
}

// Shape says what a commit holds. The zero value gives the usual mix.
type Shape struct {
	// Ops is the exact number of ops, all of them creates. Zero gives the usual mix.
	Ops int
	// RecordBytes is the size of each new record. Zero gives each the shape that is usual in its collection.
	RecordBytes int
	Flavour     Flavour
	// PathTwice makes the commit create a record and then update it.
	PathTwice bool
	// Update makes the commit change one record, if there is any.
	Update bool
	// Luck seeds the draw of the usual mix. Zero leaves that to the rev.
	Luck uint64
}

// Write makes the commit with the given rev. The ten low bits of rev must be below 800, since new keys count up from it.
func (r *Repo) Write(ring *keys.Ring, rev mst.TID, shape Shape) *Commit {
	tree := r.tree()
	c := &Commit{Since: r.Rev, PrevData: *tree.Root().CID(), Ops: r.chooseOps(tree, rev, shape)}
	changes := make([]mst.Record, len(c.Ops))
	for i, op := range c.Ops {
		changes[i] = op.Record
		apply(&tree, op.Record)
	}
	tree.Seal(rev)
	c.Proof = append(make([]*mst.Node, 0, 16), tree.Root())
	for _, op := range c.Ops {
		c.Proof = tree.Prove(c.Proof, op.Key)
	}
	r.Rev = rev
	r.keep(tree, changes)
	c.Head = r.sign(ring, tree)
	return c
}

// First makes the first commit of a new account, which holds no records.
func (r *Repo) First(ring *keys.Ring, rev mst.TID) *Commit {
	*r = Repo{DID: r.DID, Key: r.Key, Rev: rev}
	tree := r.tree()
	return &Commit{Head: r.sign(ring, tree), Proof: []*mst.Node{tree.Root()}}
}

// chooseOps draws the usual mix: 98% of commits have one op, and of the ops 96% create, 3% delete and 1% update.
func (r *Repo) chooseOps(tree mst.Tree, rev mst.TID, shape Shape) []Op {
	random := rand.New(rand.NewPCG(cmp.Or(shape.Luck, uint64(rev)), uint64(r.Key.Account)))
	record := func(key mst.Key) mst.Record {
		return newRecord(key, rev, r.Key.Account, shape.RecordBytes, shape.Flavour)
	}
	if shape.PathTwice {
		first := record(mst.NewKey(mst.Like, r.recordKey(rev)))
		shape.RecordBytes = max(shape.RecordBytes, minText+recordOverhead) + 1
		return []Op{{Record: first}, {Record: record(first.Key), Prev: first.CID}}
	}
	if shape.Update {
		if old, ok := tree.Pick(random.Uint64()); ok {
			return []Op{{Record: record(old.Key), Prev: old.CID}}
		}
	}
	count := max(1, shape.Ops)
	if shape.Ops == 0 && random.IntN(100) < 2 {
		count = 2 + random.IntN(3)
		shape.RecordBytes = (shape.RecordBytes + count - 1) / count
	}
	ops := make([]Op, 0, count)
	for i := range count {
		if draw := random.IntN(100); shape.Ops == 0 && draw < 4 {
			old, ok := tree.Pick(random.Uint64())
			if ok && !slices.ContainsFunc(ops, func(op Op) bool { return op.Key == old.Key }) {
				op := Op{Record: mst.Record{Key: old.Key}, Prev: old.CID}
				if draw == 0 {
					op.Record = record(old.Key)
				}
				ops = append(ops, op)
				continue
			}
		}
		ops = append(ops, Op{Record: record(mst.NewKey(drawCollection(random), r.recordKey(rev)+mst.TID(i)))})
	}
	return ops
}

// recordKey is some milliseconds before the rev, as on a real host. Each account keeps its own distance, so no key comes twice.
func (r *Repo) recordKey(rev mst.TID) mst.TID {
	if lead := mst.TID(1000+r.Key.Account*2654435761%20_000) << 10; rev > templateEpoch<<10 {
		return rev - lead
	}
	return rev
}
