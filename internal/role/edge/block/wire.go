package block

import "driftwood.example/driftwood/internal/cluster/codec"

// plainBlock is a Block without its methods.
type plainBlock Block

// wireBlock has the times apart from the events, whose form an edge of Version1 must be able to read.
type wireBlock struct {
	plainBlock
	Micros []int64
}

// MarshalCBOR implements cbor.Marshaler.
func (b *Block) MarshalCBOR() ([]byte, error) {
	wire := wireBlock{plainBlock(*b), make([]int64, len(b.Events))}
	for i := range b.Events {
		wire.Micros[i] = b.Events[i].Micros
	}
	return codec.Marshal(&wire), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (b *Block) UnmarshalCBOR(data []byte) error {
	var wire wireBlock
	err := codec.Unmarshal(data, &wire)
	*b = Block(wire.plainBlock)
	for i := range min(len(b.Events), len(wire.Micros)) {
		b.Events[i].Micros = wire.Micros[i]
	}
	return err
}
