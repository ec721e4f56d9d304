package repo

import (
	"encoding/binary"
	"io"
	"slices"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

const exportChunk = 64 << 10

// car builds a CAR file.
type car struct{ out []byte }

func newCAR(buffer []byte, h *Head) car {
	root := h.CID()
	header := dagcbor.Array(dagcbor.Text(dagcbor.Map(make([]byte, 0, 64), 2), "roots"), 1)
	header = dagcbor.Uint(dagcbor.Text(dagcbor.Link(header, &root), "version"), 1)
	return car{append(binary.AppendUvarint(buffer, uint64(len(header))), header...)}
}

// block takes the file with a block appended, and puts the block's length and CID before it.
func (c *car) block(id *dagcbor.CID, extended []byte) {
	start := len(c.out)
	prefix := binary.AppendUvarint(make([]byte, 0, 64), uint64(dagcbor.CIDLen+len(extended)-start))
	c.out = slices.Insert(extended, start, id.Append(prefix)...)
}

func (c *car) node(n *mst.Node) { c.block(n.CID(), n.Append(c.out)) }

func (c *car) record(r mst.Record) { c.block(&r.CID, appendRecord(c.out, r)) }

func (c *car) head(h *Head) {
	id := h.CID()
	c.block(&id, h.append(c.out, true))
}

// AppendCAR appends the blocks of a #sync: the commit alone.
func (h *Head) AppendCAR(b []byte) []byte {
	c := newCAR(b, h)
	c.head(h)
	return c.out
}

// AppendCAR appends the blocks of a #commit. As in real frames, the commit block is not the first.
func (c *Commit) AppendCAR(b []byte) []byte {
	file := newCAR(b, &c.Head)
	for _, n := range c.Proof {
		file.node(n)
	}
	for _, op := range c.Ops {
		if op.CID != (dagcbor.CID{}) {
			file.record(op.Record)
		}
	}
	file.head(&c.Head)
	return file.out
}

// Export selects what WriteCAR writes.
type Export struct {
	// Since leaves out the blocks of that commit and older ones.
	Since mst.TID
	// WithoutRoot leaves out the tree's root, as a host does when a later commit replaces it during the export.
	WithoutRoot bool
}

// WriteCAR streams the repository in the order that is worst for a reader: records, nodes from the leaves up, and the commit.
func (r *Repo) WriteCAR(w io.Writer, ring *keys.Ring, export Export) error {
	tree := r.tree()
	head := r.sign(ring, tree)
	file := newCAR(nil, &head)
	flush := func(atLeast int) error {
		if len(file.out) < atLeast {
			return nil
		}
		_, err := w.Write(file.out)
		file.out = file.out[:0]
		return err
	}
	for record := range tree.Records(export.Since) {
		file.record(record)
		if err := flush(exportChunk); err != nil {
			return err
		}
	}
	for n := range tree.Nodes(export.Since) {
		if export.WithoutRoot && n == tree.Root() {
			continue
		}
		file.node(n)
		if err := flush(exportChunk); err != nil {
			return err
		}
	}
	file.head(&head)
	return flush(0)
}
