package render

import (
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/role/edge/block"
)

// Compressed is all that a compressed block has beyond its source, as it travels between edges.
type Compressed struct {
	Ends []uint32
	Data []byte `cbor:"-"`
}

// Attachments implements rpc.Attached.
func (c *Compressed) Attachments() []*[]byte { return []*[]byte{&c.Data} }

// Portable reports whether another program may compress a block. A large message can be made again
// for a consumer that has half of it, and must then come out the same.
func Portable(source *block.Block) bool {
	for i := range source.Events {
		if len(source.Frame(i)) > block.LargeMessage*15/16 { // compression can add a little
			return false
		}
	}
	return true
}

// CompressedOf shares the block's memory.
func CompressedOf(b *block.Block) *Compressed {
	c := &Compressed{Ends: make([]uint32, len(b.Events)), Data: b.Data}
	for i := range b.Events {
		c.Ends[i] = b.Events[i].End
	}
	return c
}

var errMisfit = errors.New("the messages are not those of this block")

// Of returns what Make would, for the source of these messages.
func (c *Compressed) Of(source *block.Block) (*block.Block, error) {
	if n := len(c.Ends); n == 0 || n != len(source.Events) || !slices.IsSorted(c.Ends) || int(c.Ends[n-1]) != len(c.Data) {
		return nil, errMisfit
	}
	b := *source
	b.ID, b.Data, b.AsideBytes, b.Packed, b.Events = lastID.Add(1), c.Data, 0, nil, slices.Clone(source.Events)
	for i, end := range c.Ends {
		b.Events[i].End = end
	}
	return &b, nil
}
