package render

import (
	"encoding/binary"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/role/edge/block"
)

// Compressed is all that a compressed block has beyond its source, as it travels between edges.
type Compressed struct {
	Ends []byte `cbor:"-"` // endSize bytes for each message
	Data []byte `cbor:"-"`
}

const endSize = 4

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
func CompressedOf(b *block.Block) Compressed {
	c := Compressed{Ends: make([]byte, 0, endSize*len(b.Events)), Data: b.Data}
	for i := range b.Events {
		c.Ends = binary.LittleEndian.AppendUint32(c.Ends, b.Events[i].End)
	}
	return c
}

var errMisfit = errors.New("the messages are not those of this block")

// Of returns what Make would, for the source of these messages.
func (c Compressed) Of(source *block.Block) (*block.Block, error) {
	if len(c.Ends) == 0 || len(c.Ends) != endSize*len(source.Events) {
		return nil, errMisfit
	}
	b, last := *source, uint32(0)
	b.ID, b.Data, b.AsideBytes, b.Packed, b.Events = lastID.Add(1), c.Data, 0, nil, slices.Clone(source.Events)
	for i := range b.Events {
		end := binary.LittleEndian.Uint32(c.Ends[endSize*i:])
		if end < last {
			return nil, errMisfit
		}
		b.Events[i].End, last = end, end
	}
	if int(last) != len(c.Data) {
		return nil, errMisfit
	}
	return &b, nil
}
